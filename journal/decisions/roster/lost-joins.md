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

**Tests.** `TestLostJoinSchedules`, and the other tests of `lost_joins_test.go`.
