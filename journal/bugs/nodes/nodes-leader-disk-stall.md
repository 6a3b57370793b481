# A leader whose fsync hung stayed ready and kept its devices

**Found by** two model testers, as `nodes-leader-disk-stall` and `specs-stalled-leader-disk`, with `strace` on real nodes.

**Symptom.** The other nodes elected a leader. The hung one answered `/readyz` with 200 and answered keep-alives, so its devices never moved, and lost their memberships.

**Cause.** Only `Node.Run` ended a `Leadership` and published the status, and it was the goroutine that waited for the disk.

**Fix.** A watchdog measures each round of `Run` (`node/watchdog.go`). The goroutines that read the streams end the `Leadership` and publish the node as cut off once
the round has lasted 1 s and another leader reports that it goes on without this node. After 10 s the watchdog does so without such a report. The age of the round alone
would shed the calls of a server whose disks are all slow. A hung follower leaves service in the same way.

**Cost.** The devices of a node whose fsync takes over 2 s, while the others' do not, reconnect to another node.

**Tests.** `TestNodeWithAHungFsyncIsReplaced` fails without the fix. `TestNodeDiskSchedules` draws hung, slow and failing disks. Its small databases are mostly
cached, so its read faults seldom meet a read.
