# A new leader dropped members that only partial renewals covered

**Found by** the simulation: seed 52700177 of `TestNodeSchedules` reported `P1.join_not_replicated` in 14 of 20 runs. A server lacked a member that had joined 83 s earlier. It was not shown on real processes.

**Cause.** A cut and a pause had left the member's server without a full renewal for 42 s, and it was sending partial ones while it waited for an absent device. Those keep the other members on the roster beyond the 35 s. The observing server
then lost its leader. `Origin.Inherit` looked only at the last full renewal, and inherited nothing, so the member was missing until the new leader had a link, about a second later.

**Fix.** The new leader also inherits the time of the last confirmation, and shows the entries for as long as its predecessor would have: 5 s after it.

**Result.** With only this change on top of f104dce, the seed passed 12 of 12 runs. Without it, it failed 2 of 3.

**Test.** `TestNewLeaderInheritsAnEntryThatOnlyPartialRenewalsCover` in `internal/roster`, which does not depend on the generator.
