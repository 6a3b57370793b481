# A durable clock for ages

**Problem.** Removals, silences and the arrivals of stays were dated by wall clocks, or by monotonic clocks that end with their process. A wrong wall clock admitted a
delayed join or deleted a stay early, and each restart began the waits again.

**Invariant.** The difference of two readings never exceeds the real time between them, apart from the rate error of monotonic clocks.

**Mechanism.** In a run, the clock is the monotonic clock plus a constant. Each batch of writes and each mirror record has a checkpoint of 32 bytes: a reading, the boot's ID and its uptime.
A run continues from the stored checkpoint, and adds what it can prove about that checkpoint's age:

| Case | Counted |
| --- | --- |
| A crash or a restart in the same boot, on Linux | All of the downtime, from the uptime |
| A failover | The time since the new leader saw the checkpoint, which it polls every 100 ms. The leader writes one when a node's edge attaches: without that, a node that had been down missed 7 s in `TestJoinOrderSchedules` |
| A reboot, or a move to another machine | What [a peer has measured](reboot-downtime.md), and otherwise nothing since the checkpoint |

The boot's ID includes the host name and the offsets of the time namespace, since clones of a running virtual machine share the kernel's ID.

| Rejected, by reasoning | Why |
| --- | --- |
| An unsynced write each second | A power loss can put the counter behind a stored reading. A quiet call must also write nothing. |
| Continuing from the greatest reading of a replay | This was the first plan. The jump ages each reading that the server took before it, by up to the whole lost history, so a removal that had just arrived would count as old. |
| A timeline ID in each reading, and a table of offsets | A fork shares its parent's past, so the table needs the ancestry of each run. Loaded readings would change during a replay. |

So the clock never jumps, and a replay converts each reading: its age at the record's checkpoint, plus the proven age of that checkpoint. A later checkpoint of the same boot, in the same group of records, is such a proof, and so is the start of the run.

**Cost in availability.** Ages are too low after an unmeasured reboot, by the downtime and the time since the last checkpoint. An idle server writes one each hour, and at doubling intervals from 10 s after a removal.
After a disk loss and a reboot together, a replayed reading can look as recent as the start. A join that waited through such an outage can be refused once, and an unconfirmed stay is kept longer. No error admits anyone or deletes early.

**Tests.** `TestAgeNeverExceedsRealTime` draws crashes, reboots, failovers, restores, wipes and replays of any earlier state. `TestCountedTime` has the table above.
