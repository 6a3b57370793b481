# A device without a resume mark lost its membership in an overload

**Found by** the developers, as a known limit. It applies to every browser on a server that ends TLS itself under one host name.

**How it showed.** The connections of 100 such devices broke while 2,000 joiners dialled. They waited among the joiners until their leases fired (P6).

**Cause.** Before the handshake, only the mark gave a connection priority.

**The earlier argument** [rejected source addresses](../../decisions/failures/resume-mark.md#options), because joiners behind a member's NAT would share the priority, and a device that changes its network would lose it. A model developer
who had not written it found that both are limits of a replacement for the mark, and neither is a reason against a fallback with a small budget.

**Fix.** A node remembers the source address of each connection that it has sent a mark, until 30 s after its close (`gateway/member_addresses.go`). A connection from there without a mark counts as having that account's. Each
address gets 2 such connections a second, with a burst of 8, and they are charged to the account too. So neither a proxy nor an account with many addresses gains much.

**A gap in that fix,** from a model tester's reading. With `max_devices_per_user = 1`, joiners at a member's address spent the account's whole budget, so its valid mark
gave no priority. An account now has a second budget of the same size for connections without a mark (`TestJoinersAtAMembersAddressDoNotSpendTheBudgetOfItsMark`).

**Cost.** An account can get twice as many connections with priority. One entry in memory for each such address.

**Not fixed.** The device shares its address with many joiners, or has a new one, or dials a node that has not seen it since its start. The server then has no input that tells it from a joiner, and P2 forbids a longer lease.

**Tests.** `TestDeviceWithoutAResumeMarkKeepsItsMembershipInAnOverload` and `TestAddressOfAMemberHasASmallBudgetUntilItsLeaseHasEnded`. The known issue now puts the devices at the joiners' address.
