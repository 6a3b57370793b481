# Small fixes of wrong answers

Each was found by a random run or by reading. The tests of the first three were seen to fail without their fixes.

| Problem | Invariant and fix | Rejected, by reasoning |
| --- | --- | --- |
| A key that an open link dropped after 8 s, or left unacknowledged for 15 s, came again only on request. After 12 s at 64 kbit/s and 10 s at full speed, first frames still failed. | Every payload that is given up changes the link epoch, once that route has no backlog. A link without acknowledgements reports its own drops. | Changing the epoch at once lengthens the queue that caused the drop. |
| A new leader counted a user's devices only in the rooms that it had adopted, and admitted a 33rd. | The limit counts every active room. The user index names the rooms, and is read only while some are unadopted. During that index's migration they still go uncounted. | A join that waits for all rooms misses P8. An index in memory costs the takeover a pass over every entry. |
| A device's proof of its lease was up to 8 s old, so a disk loss with an outage of 12 s ended memberships: 11 of 20 at a round trip of 0.9 s, and now none. | An answered keep-alive extends the lease: the core gets it, or grants 3.5 s for the loss of that edge. So the answer states up to 3.5 s more than the core has applied. | A longer lease delays every removal. An answer that waits for the core depends on the leader. |
| A Go `WatchRosters` stream took 5 s for each hung node (`TestNodeSchedules`, seed 510713). | It races probes like every other read, as the TypeScript SDK did. | |

## Faults of tests

- **Overlapping seed 530063.** A node was wiped while its whole server was paused, and the checker let it vote 10 s later. Its 10 s now count from the end of that stop, as they did from the end of a loss of the majority.
- **`TestBanAppliesDuringItsOwnResolution`** failed its own precondition in 1 of 300 runs, while the ban applied. It slowed the clock before the preceding invites were attached. With a wait for them, 1,500 of 1,500 runs pass.
- **An erasure on a nearly full disk** once missed a script's limit of 60 MiB. That did not recur in 9 runs. The server asks for twice the log plus 8 MiB, which was 56 to 57 MiB, and the script's log varies with the batching of its writes.
  So a slightly larger log is the likely cause, and the wait is the documented one. The measured peak was 26 to 38 MiB in six runs. The reserve stays, since the store may rewrite the whole new log at once.

## New seeds

These ran from seed 610000, with all the fixes above. The failures 610104 and 610297 are `blocked_device_removed`, [a limit](../../../test/known-issues/blocked-device-loses-its-node).
Before the fixes, 1,190 runs of three schedules with disk losses had no `rejoin_after_short_outage` either, so only the scripted tests show that gain.

| Schedule | Passed | Failed |
| --- | --- | --- |
| `TestLostJoinSchedules` | 1000 | 0 |
| `TestMultiDiskSchedules` | 990 | 0 |
| `TestNodeSchedules` | 998 | 2 |
| `TestSnapshotSchedules` | 990 | 0 |
