# An invite could not be declined

**Found by** a model tester, on two real servers. `LeaveRoom` refused an invited user, against the table of permissions.

**Cause.** The request admitted only joined users, and a server that is not in the room did not fetch it.

**Fix.** If that check refuses the user, the server bootstraps the room as for a join, and commits the leave if the user is invited. Any other refusal, and an unknown room, give the original error.

**Cost.** `LeaveRoom` by a user who is not in the room can now fetch it, and fails as `UNAVAILABLE` after 6 s if none of its servers answers.

**Tests.** `TestInviteIsDeclinedOnAnyServer` and `TestLeaveWithoutAnInviteDoesNotShowWhetherTheRoomExists` in `internal/core`.
