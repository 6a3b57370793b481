# A declined, answered or erased invitation or ring was listed again

**Found by** a model acting as tester.

**How it showed.** A user declined while the inviter's server was down, or was erased. The invitation returned when another user of that server entered the room, and a declined one also after a restore. So did a declined ring.

**Cause.** Only one announcer's copy had a closed flag, and the log had none. The user's server derived a second, open notice from the room's state.

**Fix.** A mirrored tombstone for each closed ID, which every write and read checks. See [the design](../../decisions/interfaces/closed-notices.md).

**Cost.** One permanent row and one log entry, of about 40 bytes each, for each answered or erased invitation.

**Test.** `TestClosedNoticeSchedules`, `TestDeclinedRingStaysSilentAfterADiskLoss`.
