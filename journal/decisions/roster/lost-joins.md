# A resume restores its lost join

**Problem.** A device rejoined as a new membership if no reachable copy had its join: after an unmirrored join, or after a reboot onto a snapshot while the only mirror with it was down. The promises excuse that only after an outage of over 12 s.

**Invariant.** A membership continues if its lease cannot have fired and no leave of it is known, whether or not the disk has its join.

**Mechanism.** The resume waits 8 s for mirrors and peers, as before. It is then decided as a rejoin that continues itself, so it passes every check of a new entry: bans, locks, removals outside its baseline, later joins and limits.
The server signs the entry again with the same key, which gives the same membership ID. A modified client that claims a running lease gains only what a rejoin would give it, and only during the recovery after a start.

Every server, release 0.3 included by its code, merges two entries of one membership by revision and event ID, and ignores both once it has the leave. Attendance takes the earlier date. If the older entry wins with other content, the SDK repeats its update.

| Option | Result, by reasoning |
| --- | --- |
| A write quorum for joins | The same join is lost, with `is_mirrored` false, and every join waits for a second mirror. |
| The resume waits for every mirror | The device is out of the call for as long as that mirror is down. |
| Restore without the wait of 8 s | A slow mirror with the leave would come too late. |
| Commit the resume's content for a membership that the disk has | A resume states the last acknowledged update, so it would undo one whose answer was lost in a plain crash. |

**The earlier argument** ([memberships that cannot be kept](../../bugs/memberships/memberships-that-cannot-be-kept.md)) was that the lost records may have had a removal, so P4 forbids the resume. It overlooked that the server admitted the same device's automatic rejoin in that run, and sent it the same keys.
The loss of the only copy of a removal is [a limit](../../../test/known-issues/short-outage-loses-a-removal) with or without the join. A device's proof of a leave still prevents the restoration, and such proofs now count until the grace period ends.

**Cost.** Other devices of that server do not list the member until the 8 s are over. The history has two entries of revision 0 if the first returns.

**Tests.** `TestLostJoinSchedules`, and the other tests of `recovery_lost_events_test.go`.

## An earlier kick that returns late

**Problem.** The lost records can have a kick or a ban of the user, and the join of the room that followed it. The restored entry had the control parents of the snapshot. A third server applied the kick first,
reported the member as removed, and showed it again after the next renewal: 2 s later in the simulation (P3, P6).

**Mechanism.** A restored entry, a rejoin and their updates also name the lost events of the device's rejoin context as control parents. Another server keeps a shown entry that its state excludes while one of
those parents is missing, for at most 2 s (`core/rooms/exclusion_wait.go`). The entry is unconfirmed meanwhile, and its removal is dated from the exclusion, so P4's deadline does not move. The home server grants no such delay,
since a device could invent a parent.

| Option | Result, by reasoning |
| --- | --- |
| Apply exclusions once for each message | The kick and the join can come from different servers. |
| Defer every exclusion of a backlog | Each true ban after a cut would wait. |
| A field of the entry's content for the lost events | The first entry replaces the restored one if it wins the merge, and has only control parents. |
| Only make the entry unconfirmed | A ban may take 5 s to arrive, so its lockout would have taken up to 16 s. A review of the design found that. |

**What remains.** A malicious home server keeps a banned user listed for 2 s more. Parents that arrive over 2 s after the kick still hide the member until they do: no server can tell them from invented ones, and P4 and P9 bound the wait.
Backlogs of up to 2,000 events between the two, on links of 32 and 64 kB/s, did not reproduce that. A server of release 0.3 does not wait.

**Tests.** `admission_join_order_test.go`. Without the change, 8 of its 12 orders hid the member.
