# An abandoned write undid a change under another token

**Found by** a model tester, on a real server.

**How it showed.** A backend gave up an unlock under one moderator's token, and locked the room under another's. The unlock ran last (R1).

**Cause.** The SDKs have one [epoch](failed-write-runs-at-the-heal.md) for the program, and the server kept one for each user.

**Fix.** A client ID of 16 or more bytes, such as the SDKs', has one epoch for all users. A shorter one could be guessed, and keeps one for each.

**Cost.** A user who learns a program's client ID, for example as the operator of another server that it calls, can raise its epoch. That program's writes to the user's server then fail as `UNAVAILABLE` until the program restarts.

**Second fix.** The tester also showed that an abandoned `LeaveRoom` ended a call that the program joined later, because a `Join` stated no epoch. Both SDKs now send `write_epoch`, and the core stores it
before the join's bootstrap, so it is durable whenever the membership is. It is the epoch at the application's request, so an automatic rejoin supersedes no later `LeaveRoom`. No `Join` is refused for its epoch.
A program that has had no failed write sends nothing; any other adds under 60 bytes to a `Join`, and one read of the store to its admission. Release 0.2 ignores the field.

**Not covered.** A `LeaveRoom` that runs between the application's request and the arrival of its `Join` [refuses that join](../test/known-issues/abandoned-leave-refuses-a-pending-join). The server keeps only a user's last removal,
so exempting the leave would also hide a moderator's removal before it. Keeping both, with the leave's epoch, has not been tried.

**Tests.** `TestOnlyAnEarlierEpochOfTheSameClientIsRefused`, `TestAbandonedLeaveEndsNoLaterCall`, `client/write_epoch_test.go` and `web/test/unit/write-epoch.test.ts`.
