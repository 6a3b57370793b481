# Deadlines across failovers and restarts

## Problem

A new leader began some waits again, and inherited only some dates. Four faults had this cause.

| Fault | Cause |
| --- | --- |
| A graceful stop of the leader removed the other servers' members from large rooms | Only the rooms that had loaded within 1 s inherited their rosters. The others' wait for their peers ended at a peer's summary, one message before the renewal that shows its members. |
| A failover hid the live members of a peer that was down after a crash loop | The edges had two dates for each origin, and a flag for "some entry may be older". |
| A silent device stayed for 9 s after a long series of failovers | Its lease was exempt from the 27 s rule once its 30 s had ended. |
| A device's own health checks kept it for up to 14 s after a restart | See below. |

## Invariant

A failover moves no expiry. The next leader has every date from which a TTL counts, whenever its room loads.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do the dates of single entries travel? | In `RoomOrigin`, grouped by date: 8 bytes for each absent entry, and nothing while nobody is absent | In `RoomEntry`. A complete batch omits the entries that match an edge's digest, and would drop a change of date. |
| What keeps the dates of a room that is still loading? | The edge keeps the description of each room that a new core omits, until it is published again | A copy in the leader's load: a second failover during the load lost it (3 of 3 runs with a load of 4 s). Keeping the room open on the edge: it would release delayed writes from a roster that no longer gets leaves, and edges of release 0.3 need another field to replace it. |
| What ends a silent device after a series? | Its leave, 27 s after its last keep-alive or as soon as a leader has the nodes' keep-alives | Hiding it at 25 s without a leave. No message tells a peer of release 0.3 to hide an entry, so rosters would differ. |
| What ends a silent device in a crash loop? | The sum of the grace that it has missed, as before | A stored reading of the elapsed clock. P6 keeps a membership through an outage of any length, so time alone cannot end one: a start of 1 s between two long outages must leave it whole. |

The exemption from the 27 s rule had protected live devices beside nodes of release 0.2, which did not pass on keep-alives. Every
supported node does, so the exemption is gone. In the simulation's series of 15 s, the leave now comes within 5 s of its end instead of 9 s or more.

## Wrong guess

I expected inheritance at the end of the load to be the whole fix. A node that has just restarted has nothing to inherit, and with two handovers in
a row it can lead. That case showed the early end of the wait for peers.

## What remains, and its cost

- While no leader commits, no leave can be recorded. The nodes now [hide the member](lapsed-leases.md).
- If a node without any copy of a room's dates leads while a peer is down, and no third server forwards that peer's renewal, its members
  are hidden before their TTL ends. They return with their server. The promises allow that, since the peer is not connected.
- A restart or pause ends every connection, so P2's limit is 60 s then, and the TTL meets it. A device's own health checks can keep it for
  14 s after a start, which a distant browser needs to resume (P6). That is the rule, and `TestProbesKeepNoSilentDevice` bounds it.
- A room with nothing to inherit waits for its peers for one more message, at most 2 s.

Tests: `TestInheritMovesNoExpiry` (random renewals), `TestHandoverKeepsTheMembersOfASlowRoom`, `TestHandoverKeepsTheExpiryOfEachMember` and
`TestSeriesOfFailoversDelaysALeaveOnlyUntilItEnds`.
