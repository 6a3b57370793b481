# A suspended user's refused write ran after a restart

**Found by** a model tester.

**Symptom.** One copy of a write was refused for a suspension. The user was reinstated, the server restarted, and a delayed second copy unlocked the room.

**Cause.** To [bound the log](../overload/suspended-writes-grow-the-log.md), the core stored neither the request ID nor the epoch of a suspended user's write.

**Fix.** That change is reverted. Only a durable record of the refusal can tell a second copy from a new request.

**Cost.** A suspended user's refused writes again add log records and take slots for request IDs, up to [a bound](../overload/suspended-writes-grow-the-log.md).

**Test.** `TestWriteRefusedForASuspensionStaysRefusedAfterARestart` in `core`.
