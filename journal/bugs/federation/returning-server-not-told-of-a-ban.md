# A server that returned to a room during its user's ban was never told

**Found by** a model tester, under random load and then on three real servers without a fault, in 3 of 3 runs.

**Symptom.** A server that had been in a room entered it again while its user was banned, or the room locked, on another server. It never got that event. The user kept reading the room, and stayed in a call of that server alone.

**Cause.** The join arrived already revoked, so no peer saw an exit. The [check for that](../memberships/revoked-first-join-not-told.md) ran once on each link, and the earlier leave had used it up. The server's own question after a refusal
was also limited to one for each link, and named the entering user, which gets no control events.

**Fix.** Two conditions on the state, in `replication/former.go`, replace four triggers: the exit in `SetParticipant`, `checkRemoval`, the requests in `ConfirmBootstrap`, and `hasQueriedRefusal`.

- `checkExit`: a participant has awaited the watermarks of each former server since its own entry, that server's exit, and that server's last control event.
- `disputesParticipation`: a server asks a participant for its events every 2 s, while that one refuses it a room in which its own copy has both.

Either repairs this case, so one of the two servers may run release 0.2.

**Rejected.** Sending former servers every control event. One that is down would keep each of its old rooms loaded everywhere.

**Cost.** A server that is removed by one of release 0.2 asks after up to 2.5 s, not at once. Two servers that resolve the same events differently exchange a summary every 2 s, and keep the room loaded.

**Test.** `TestReturningServerLearnsOfEachConcurrentBan` in `internal/core` fails without the fix. It also runs with the requests of either side dropped.
