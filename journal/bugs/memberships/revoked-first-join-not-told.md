# A server whose first join arrived already revoked was never told

**Found by** the simulation: seed 61100135 of `TestRandomSchedules` reported `P4.key_used_after_ban` in 10 of 10 runs. It was not shown on real processes.

**Symptom.** A server commits its first join of a room, and is cut off before any other server has it. Meanwhile that user is banned, or the room is locked.
After the heal the server never learns of it. The user stays in a call of that server's devices, under the same room ID, for good.

**Cause.** A server is sent the event that removed it when it [stops being a participant](../moderation/core-idle-ban-not-sent.md). On the other servers this one never
was: its join was revoked as it arrived. Its own requests still named the entering user, and got only that user's refusal.

**Fix.** A participant also awaits the watermarks of any former server that still pushes the room to it (`checkRemoval` in `replication/former.go`). That
depends on no transition, and so on no order of arrival. A former server could already fetch those control events.

**Cost.** At most one more exchange of summaries for each link and room with such a server. A participant of release 0.2 does not do it.

**Wrong guess.** That a revoked join does not make its server a former one. It does.

**Test.** `TestServerWhoseFirstJoinArrivesRevokedLearnsOfItsRemoval` in `internal/core` fails without the fix, for a ban and for a lock.
