# A response that a failover interrupted was not `UNAVAILABLE`

**Found by** a model tester, who stopped leaders under 1,500 requests a second.

**How it showed.** 6 of 187,000 requests failed in the Go SDK as `internal: stream error`, which callers do not retry (O23).

**Cause.** A follower's proxy resets the stream if it loses the leader after the headers. Both SDKs left transport failures to Connect, which reports them as `INTERNAL` or `UNKNOWN`.
In TypeScript that included a refused connection.

**Fix.** A follower reads a unary response whole before it answers, so every client gets `UNAVAILABLE`. Both SDKs, and so the CLI, give that code for any transport failure, and for a stream that ends
before its last envelope. A write whose response is cut off also raises the epoch, and the next request goes to another node.

**Cost.** A follower holds each unary response in memory.

**Tests.** `TestLossOfTheLeaderInAResponseIsUnavailableInEveryProtocol`, `TestInterruptedResponseIsUnavailable`, and `web/test/unit/services.test.ts`.
