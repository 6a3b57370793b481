# An invite could not be declined

**Found by** a model tester, on two real servers. `LeaveRoom` refused an invited user, against the table of permissions.

**Cause.** The request admitted only joined users, and a server that is not in the room did not fetch it.

**Fix.** If that check refuses the user, the server bootstraps the room as for a join, and commits the leave if the user is invited. Any other refusal, and an unknown room, give the original error.

**Two regressions** were found by another model tester. The declining server still counted as one that was never in the room. So its declines used up the quota of 256 events, after which its
users' joins were acknowledged and never accepted. And nobody told it when an empty room was entered again, so it refused invited users from its old copy. A decline now makes it a former server.
Release 0.2 still applies the quota, so in a room of version 2 a server without a member stops at 128 declines.

**Cost.** Entering an empty room also needs the servers that declined. `LeaveRoom` by a user who is not in the room can now fetch it, and fails as `UNAVAILABLE` after 6 s if none of its servers answers.

**Tests.** `TestInviteIsDeclinedOnAnyServer`, `TestDeclinesDoNotKeepTheirServerOutOfTheRoom`, `TestServerThatDeclinedInAnEmptyRoomLearnsOfTheNextJoin` and
`TestLeaveWithoutAnInviteDoesNotShowWhetherTheRoomExists` in `internal/core`.
