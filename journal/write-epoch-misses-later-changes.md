# An abandoned write undid a change under another token

**Found by** a model tester, on a real server.

**How it showed.** A backend gave up an unlock under one moderator's token, and locked the room under another's. The unlock ran last (R1).

**Cause.** The SDKs have one [epoch](failed-write-runs-at-the-heal.md) for the program, and the server kept one for each user.

**Fix.** A client ID of 16 or more bytes, such as the SDKs', has one epoch for all users. A shorter one could be guessed, and keeps one for each.

**Cost.** A user who learns a program's client ID, for example as the operator of another server that it calls, can raise its epoch. That program's writes to the user's server then fail as `UNAVAILABLE` until the program restarts.

**Not covered.** The tester also showed that [an abandoned `LeaveRoom` ends a later call](../test/known-issues/abandoned-leave-ends-a-later-call). The fix needs the epoch in `Join`, in both SDKs and between the edge and the core. It has not been tried.

**Test.** `TestOnlyAnEarlierEpochOfTheSameClientIsRefused`.
