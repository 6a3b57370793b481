# The TypeScript SDK's requests and roster streams stayed on a silent node

**Found by** a model tester, who stopped a follower under `createServices`. The stream's half was found by checking this SDK for
[the Go SDK's bug](../api/specs-watch-stream-hangs.md).

**Symptom.** Eight requests in a row timed out on the stopped node, although both fallback URLs were ready. A `WatchRosters` stream never ended.

**Cause.** The interceptor avoided a URL only after a network error or `Unavailable`, and a timeout is neither. Nothing watched a stream.

**Fix.** A `fetch` wrapper replaces the interceptor, because it sees bytes and statuses. It avoids a URL after any failure before a response,
after status 502 to 504, after 3 s without a response, and at any end of a stream. It ends a stream with the Go SDK's timeouts.

That first fix left a request without `timeoutMs` waiting, because a script cannot send HTTP/2 pings. Such a request now probes `/healthz` every 3 s while
it waits for bytes, and fails after 8 s without any answer, or 18 s if the server has one URL. A default timeout was rejected: an erasure or a backup can take any time.

**Cost.** One `HEAD` request for each 3 s of waiting. A request without `timeoutMs` no longer outlasts a longer pause of its server. A browser on HTTP/1.1
queues the probes behind six waiting requests, which then fail too. Behind a load balancer another node may answer the probe, and the balancer's timeout decides.

**Test.** `web/test/unit/services.test.ts`.
