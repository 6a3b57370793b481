# A late node's records could keep erased stays on disk

**Found by** a model tester, as a lead from the code. Tests confirmed both causes below; the files of real nodes were not searched.

**Cause.** A [late node](../nodes/late-node-with-a-higher-term.md) can delete its orphaned records after its last purge, which left them in its tables. The leader also appended such records to its log whole, with events that it had erased. It
compacted the log again, but no purge followed. The records are encrypted under the server's secret.

**Fix.** The deletion of orphaned records makes that node repeat its last purge. The leader omits deleted events from what it logs.

**Cost.** One more purge on that node, if the server has ever deleted a stay.

**Tests.** `TestDeletionOfOrphanedRecordsRepeatsAPurge` and `TestRecommitLogsNoErasedEvent`.
