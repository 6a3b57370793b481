# Peers measure the downtime of a reboot

**Problem.** The [elapsed clock](elapsed-clock.md) missed each reboot. An application that restarted during one lost its join as `REPLACED` (`TestOverlappingNodeSchedules`, seed 100014; `TestMultiDiskSchedules`, 200266), which release 0.3 had admitted.
A removal from a rebooted server also spared a join that it had overtaken. `TestJoinOrderSchedules` exempted both, and kept one wall clock right for two tabs.

**Invariant.** It is unchanged: no age exceeds the real time. The clock now counts more of it.

**Mechanism.** A hello states the writer's boot and uptime. The echo of a closed link goes on bounding that uptime, so the next hello returns the bound, which dates each checkpoint of that boot, also in a replay.
A run takes its offset at its first reading, which follows the hellos, and leaves the stored checkpoint unchanged until then. So a cut or a crash before the first link loses nothing, and no stored reading precedes a jump.
A measured reboot, and a failover to a node that followed the leader, leave no gap, so no wall clock orders two joins across them. A peer can add at most 2 hours, which bounds what a hostile one takes from retention.

| Option | Result |
| --- | --- |
| A retryable refusal | Not built. Without a peer nothing new arrives, and the SDKs repeat the same request for ever. A new request with a new age admits the overtaken join. |
| The device's own clock | Not built. A restarted application, or a new user, has no reading from before the reboot. |
| Probe the peers before the clock starts | Not built. A server that starts behind a cut would miss the answer. |
| Store each peer's elapsed clock beside the own | Not built. It would survive the peer's restart, but the rate error needs a fresh sample in each checkpoint. |
| The measurement alone | Built first. `TestSnapshotSchedules`, seed 201056, still failed: after a rollback, a short run and a wipe, the peers had measured only the last boot. |
| Without a measurement, let disagreeing wall clocks refuse a join only for a hang-up or a connected member | Chosen as well. Otherwise both joins ask for the device to be in the call, so the wrong one costs less than none. |

The first version fixed the offset only at a tick, and a checkpoint that was written before it stayed old.

## Stored measurements

A peer first kept its measurement in memory, and only for the last boot. Snapshot seed 203170 lost it, because every peer restarted during the outage.

| Case | Time that the clock missed | With the change | Change |
| --- | --- | --- | --- |
| The only peer's process crashes during an outage of 70 s | 71 s | Under 1.5 s | The peer stores a sample: the other's uptime at an uptime of its own |
| That peer reboots for 7 s instead | 71 s | 7.4 s | The hello marks such a bound as partial, so the gap still counts as unmeasured |
| Two rollbacks to one snapshot | 121 s | Under 1.5 s | It keeps four boots |
| A removal from a peer without a measurement precedes another peer's hello | The whole outage | Under 1.5 s | The removal's date waits for a measurement, until 2 s after the start |

A sample names the peer's own boot, and not a reading of its elapsed clock. A reading would have needed a checkpoint in the same batch to stay valid after a rollback.
The rate error costs a sample 1 ms a second, so it is replaced every 500 s, and when its link closes. A measurement that arrives after the recovery from the mirrors stays unused: the readings of that run would age by the jump.

## Beside release 0.3

Two real servers ran an end of the call, a kick, and removals of a user and of a device, each between two delayed joins. The home server was linked, down, or new to the room (only the end of the call).

| Moderator | Home | Right answers of 18 |
| --- | --- | --- |
| 0.3 | 0.3 | 18 |
| New | 0.3 | 18 |
| 0.3 | New | 14. One overtaken join entered the room, since a removal without an age counted as old. Three later joins were refused after the downtime. |
| 0.3 | New, with the wall date for such history | 15. That date can only refuse where zero admitted. The three refusals were a limit [until that release was refused](../interfaces/end-of-release-0.3.md). |

Four kinds of rejoin that release 0.3 refused were refused after the upgrade too. One that it refused by a record of release 0.2 had become admitted, so such a record again has no removal of its device in its baseline.

## Cost

A hello has about 35 more bytes. A reboot that no peer measures still [refuses](../../../test/known-issues/reboot-refuses-a-waiting-join) or [spares](../../../test/known-issues/reboot-spares-an-overtaken-join) a join.
A join's write epoch is now read ahead of the event loop. The first join of a new epoch still reads three rows there, since the slot that it evicts depends on the writes before it.
