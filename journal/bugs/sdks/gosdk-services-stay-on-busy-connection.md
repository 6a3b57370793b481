# Overlapping requests kept the Go SDK on a cut-off node

**Found by** a model tester, with three nodes under one DNS name, and a backend that began a request every second.

**How it showed.** Every request failed as `UNAVAILABLE` for as long as the node was cut off.

**Cause.** After a failure the SDK [closed its idle connections](nodes-go-services-no-failover.md). The node holds each request for seconds, so their one HTTP/2 connection was never idle.

**Fix.** A failure replaces the connection pool. Requests that are running finish on the old one, whose connections then close.

**Cost.** One more handshake after a failed or cancelled request, or the end of a stream, while other requests are running.

**Test.** `TestOverlappingRequestsLeaveAConnectionThatIsNeverIdle`.
