# Shares of a server's limits

**Problem.** Any account can create a room, a link and unlimited guests. So a limit for each user bounded nothing, and a tester filled a server with one account.

**Decision.** A guest is charged to its link's creator, its *sponsor*. A sponsor takes another unit only while it holds less than four times the free remainder. Alone it gets 80%, and the next gets 80% of the rest.

| Limit | One sponsor |
| --- | --- |
| 50,000 devices, of which new guests never get the last tenth | 36,000 guests. Its own devices count separately, so a full link cannot lock out the chair |
| A node's connections, likewise | 72%. A resume needs no share |
| 25,000 knocks in a room, 100,000 on a server | 20,000 and 80,000 |
| 64 usable and 1,024 stored links of a room | 52 and 820. The owner may use all: the limit is that room's |
| The rates of redemptions and knocks | 80% of what the others leave, by [counts that decay](../../bugs/overload/two-accounts-use-up-a-rate.md). Ended links have an equal allowance, and use none of the server's |

A rejoin after a fired lease needs no share, and may use half of the last tenth. A full exemption would let an account fill the server by letting leases fire.

**Rejected.** A fixed cap must allow 20,000 guests, so three accounts would fill the server.

**Limits.** Several accounts together can still take all that guests may have. After a failover, guests in rooms that are not loaded yet count toward the total but not toward their sponsor.
