# A returned record precedes the start that lost it

**Problem.** A removal's date is an upper bound. If no machine had measured the boot that wrote a returning record, that bound was the start of the run that replayed it. So it fell into the time in which the server
had served without the record, and ended any join that was pending then (`TestLostBranchSchedules`, seed 940000).

**Invariant.** A record that the store lacks precedes the last start that could not prove its store complete.

**Mechanism.** The elapsed clock's checkpoint has that start's first reading. A log record needs neither that nor the end of the last gap, and is now 8 bytes shorter. Failovers, restarts with a marker and late replays keep it. It bounds the records of mirrors, nodes and the quarantine alike, and keeps their distances.

| Option | Result, by reasoning |
| --- | --- |
| The end of the last unmeasured gap, which the checkpoint has | Wrong if the store's boot is known and the record's is not. The bound could be days early, and admit an overtaken join. |
| Date every such record at that start | A join that waited through the reboot would end for any removal of the lost branch. |
| Observe the checkpoint in the process's `Source` | A mistaken bound would move the clock itself, and with it retention. |

**What remains.** After a second unmeasured reboot the server cannot tell which start lost the record. The removal may then really follow the join, so the later start is the bound, as in [the limit of reboots](../../../test/known-issues/reboot-refuses-a-waiting-join).

**Tests.** `TestReturnedRecordsPrecedeTheRunThatLostThem`, and `TestRemovalsThatReturnFromALostBranchEndNoLaterJoin`, in which 5 of 5 joiners lost their memberships before.
