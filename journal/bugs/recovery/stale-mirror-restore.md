# A restore ended with a mirror that was behind

**Found by** a model tester of the operator's tools. The variant with a rolled-back mirror was a known limit, which another model tester showed on real processes.

**How it showed.** Mirror C is down or at its quota, and mirror B acknowledges a ban. The server loses its disk, and starts while B is down and C is up.
It was ready after 2 s, `status` exited 0, and the banned user decrypted the call.

**Cause.** An acknowledgement needed one of two mirrors, and so did a restore. The mark "complete" on a copy says only that it was whole at some time.

**Fix.** A server that has lost its database, or knows it to be old, hears both mirrors (`mirror/restore.go`).

- The mark `v/needs-restore` is now also set by the first authentic record that the disk lacked, in the batch that stores it. An inventory alone is
  no evidence, since a lying mirror could then stop a server with an intact disk.
- Evidence can follow the recovery: a late mirror, or a peer that returns an own event. If a mirror is still silent, the run ends and the next one waits.
- The log, the health check `restore` and the reason in `status` name the mirror. `rollcall accept-loss` ends the wait for the named servers.

| Rejected | Why |
| --- | --- |
| Clear the mark when the mirror refuses a push or restarts | A mirror that is only cut off knows nothing of either. |
| Acknowledge only with both mirrors | Every receipt would be unmirrored while one is down. |
| Hold the engine in its catch-up after late evidence | It goes on renewing, so a member whose ban was lost would keep getting keys. |

**Wrong guess.** The mark needed no fsync of its own, as it shares a batch with the evidence. But the wait can last for hours, and a power loss during it
dropped both. The last chunk of each mirror is now synced.

**Cost.** After a disk loss, a restore, a `node detach` or a detected rollback, the server is down for as long as either mirror is, unless its operator accepts the
loss. Late evidence restarts the run, which at first [ended running leases](late-rollback-ended-a-lease.md).
A restart with an intact disk waits for nobody, as before. The checker had to learn the promise's
text: it excuses the wait for all mirrors, after a rollback only from when the server can reach another.

**Tests.** `TestMissingOrOldDatabaseWaitsForTheMirrorThatAcknowledged`, `TestLateEvidenceOfALossEndsTheRunWhileAMirrorIsSilent` and
`TestAcceptLossEndsTheWaitForTheNamedMirror` in `mirror`, and
`TestServerThatKnowsOfADiskLossWaitsForEveryMirror` and `TestRandomMirrorFaultsLoseNoEventOfAnIdleRoom` in the simulation.
