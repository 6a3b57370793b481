# A failed unban ran at the heal, and undid a later ban

**Found by** a model tester, on real processes, in 80 of 114 rooms.

**How it showed.** A follower was cut off for 5.5 s, and answered an unban with 503. The moderator repeated it on another node, and then banned the user again. At the heal the leader
executed the first unban, and the user joined (P8, R1). With the whole machine cut off, the client's own copy did the same.

**Cause.** Cancelling a request leaves its bytes in the kernel's send buffer, even after the socket's close. TCP delivers them at the heal, a round trip before the cancellation.

**Fix.**

- Between nodes, a write uses `Expect: 100-continue`. The leader accepts its body only within 2 s of the "100 Continue", and the follower reports no failure until then. That protects every client.
- Both SDKs state an epoch with each write, and raise it after an unknown result. A server refuses a lower epoch than it has seen from that client.

| Rejected | Why |
| --- | --- |
| Close with a reset | The connection carries other requests, a browser cannot do it, and a proxy or a paused node may have the bytes already. |
| A deadline by the wall clock | No promise may depend on synchronised clocks. |
| The number of the oldest pending request | One request without a timeout would keep every later abandoned one valid. |
| Buffer the body before Connect's handler, to check it there | Built first. It delayed the start of `Connect-Timeout-Ms`, which refuses a write whose body alone is late. |
| A header for the epoch | A server of release 0.2 fails the CORS preflight for it. It ignores a query. |

**Cost.** One more round trip between nodes for a forwarded write. Its 503 comes up to 2 s later if the leader is lost after the "100 Continue". A write that overlaps another's
failure, and is then overtaken by a third, is sent twice. The first version failed it instead, and a model tester saw that in 7 of 1,600 writes to a healthy server while another was down.

**Not covered.** A request that got no answer is concurrent with every later request of other programs, and of its own unless it states an epoch.
The runs of the CLI [count as one program](../commands/abandoned-command-undoes-the-next.md).

**Second fix.** The epochs were only in the leader's memory, so a restart or failover forgot them. The core now stores a raised epoch in the turn that executes its write, so it is durable whenever
that write is. A ring bounds the rows to the latest 131,072 changes, and release 0.2 does not read them. That costs one read of the store for each write, and three small rows for each raised epoch or request number, in the write's own sync.
Binding a request to the leader's incarnation was rejected: it changes both SDKs, and costs each client a round trip after each start.

**Third fix.** A restore from the mirrors forgot the epochs. Each raised epoch and request ID is now in the mirror log, ahead of its write or in the same record, and a late replay applies it with the other decisions.
That adds 38 bytes to the log, and a record if the request is refused. A compaction drops the values that the store has replaced or evicted. Release 0.2 ignores the field.
The expected-failure test ran in the core's harness, which replays no mirror, so its replacement is in the simulation.

**Tests.** `internal/gateway/stale_writes_test.go`, `internal/writeepoch`, `web/test/unit/services.test.ts`, `write_epochs_test.go` in the store, `requests_test.go` in the core and `moderation_test.go` in the simulation.
