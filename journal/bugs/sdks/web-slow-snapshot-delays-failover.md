# One slow snapshot disabled the TypeScript SDK's failover

**Found by** a model tester, who delayed one snapshot by 9 s and stopped the device's node 40 s later.

**Symptom.** The device reported "joined" for 23 s, was muted for 10 s and lost its membership.

**Cause.** Twice the transfer time of the last large frame was added to every silence timeout, without a bound, until the next large frame.

**Fix.** The sum is capped at 5 s. The whole transfer time counts only once a silent connection has been replaced, and for as long as large frames
then follow within 30 s. Letting it merely expire would have left the fault for a node that hangs soon after the stall. The Go SDK sees bytes, and has no such estimate.

**Cost.** On a link so slow that a frame takes more than 5 s, the first such frame after 30 s costs a reconnection.

**Second fix.** A node that hung while the link counted as slow was still left late, because a script cannot tell that from a large frame. A connection that replaces a
silent one now asks for fragments of 2 KiB, in TLS records of that size. Each restarts the usual timeout, as bytes do in the Go SDK, and no estimate is needed.

**Rejected.** Probing the node costs a handshake on a link that is already full. Announcing each large frame misses a node that hangs during one.

**Its cost.** Four fields, and about 2% more bytes on such a connection. The estimate stays for a node of release 0.2, with its late failover. A proxy that ends TLS can
merge fragments into records of 16 KiB, which a link below 50 kbit/s needs too long for. Such a device is replaced again, with a longer timeout each time. The tests use no TLS.

**Tests.** `web/test/unit/failover.test.ts`, `web/test/node/slow-link.test.ts`, and `fragments_test.go` in `internal/gateway`.
