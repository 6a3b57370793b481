# An abandoned write undid a change under another token

**Found by** a model tester, on a real server.

**How it showed.** A backend gave up an unlock under one moderator's token, and locked the room under another's. The unlock ran last (R1).

**Cause.** The SDKs have one [epoch](failed-write-runs-at-the-heal.md) for the program, and the server kept one for each user.

**Fix.** A client ID of 16 or more bytes, such as the SDKs', has one epoch for all users. A shorter one could be guessed, and keeps one for each.

**Cost.** A user who learns a program's client ID, for example as the operator of another server that it calls, can raise its epoch. That program's writes to the user's server then failed as `UNAVAILABLE`, until [a later fix](known-client-id-blocks-writes.md).

**Second fix.** The tester also showed that an abandoned `LeaveRoom` ended a call that the program joined later, because a `Join` stated no epoch. Both SDKs now send `write_epoch`, and the core stores it
before the join's bootstrap, so it is durable whenever the membership is. It is the epoch at the application's request, so an automatic rejoin supersedes no later `LeaveRoom`. No `Join` is refused for its epoch.
A program that has had no failed write sends nothing; any other adds under 60 bytes to a `Join`, and one read of the store to its admission. Release 0.2 ignores the field.

**Third fix.** A `LeaveRoom` that ran between the application's request and the arrival of its `Join` refused that join. A user's last removal now keeps the epoch of its request, and does not count for a `Join` of the same program
with a later epoch. The same holds for an abandoned end of the call. The record also keeps the last removal by anyone else, which the exempt one would otherwise hide.

**Not covered.** The leave itself stands, because the server knew nothing of the join when it ran. So in a locked room the user needs a new invite, as after any leave that has taken effect.

**Tests.** `TestOnlyAnEarlierEpochOfTheSameClientIsRefused`, `TestAbandonedLeaveEndsNoLaterCall`, `TestPendingJoinIgnoresOnlyTheLeaveThatItsProgramAbandoned`, `client/write_epoch_test.go` and `web/test/unit/write-epoch.test.ts`.
