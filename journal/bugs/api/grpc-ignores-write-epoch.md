# gRPC and gRPC-Web ignored a write's epoch

**Found by** a model tester, in [the fix of stale writes](failed-write-runs-at-the-heal.md).

**How it showed.** An unban that had timed out ran after the same client's later ban, and the banned user joined.

**Cause.** The server took the query from the RPC library, which provides it only in the Connect protocol.

**Fix.** It takes the query from the HTTP request. A generated gRPC client cannot set one, so a header may carry the same text.

**Test.** `TestWriteEpochAppliesInEveryProtocol` in `internal/gateway`.
