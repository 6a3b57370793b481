# A deposed leader gave final refusals from old state

**Found by** a model tester, on three real nodes.

**Symptom.** After a pause, the former leader answered `FORBIDDEN` and "is not banned" to requests that followed its successor's receipts.
Its backups lacked acknowledged suspensions.

**Cause.** Only a success waited for the commit pipeline, and so for `Store.Confirm`. An error left the turn that computed it.

**Fix.** `requestHost.confirmRefusal` holds every final refusal of `Write`, `Run` and `Read` until a later batch is released, which needs a
quorum. `readStore`, `RemoveNode` and `CreateBackup` bypass the engine, and confirm for themselves. Retryable errors claim nothing, so they
do not wait.

**Cost.** A final refusal takes one more turn and waits for the open batch, like a read. Without a majority it becomes `UNAVAILABLE`.

**Test.** `TestLeaderWithoutQuorumGivesNoFinalAnswer` in the simulation. All eight of its requests got a final answer without the fix.
