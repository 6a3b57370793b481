# The TypeScript SDK's requests and roster streams stayed on a silent node

**Found by** a model tester, who stopped a follower under `createServices`. The stream's half was found by checking this SDK for
[the Go SDK's bug](specs-watch-stream-hangs.md).

**Symptom.** Eight requests in a row timed out on the stopped node, although both fallback URLs were ready. A `WatchRosters` stream never ended.

**Cause.** The interceptor avoided a URL only after a network error or `Unavailable`, and a timeout is neither. Nothing watched a stream.

**Fix.** A `fetch` wrapper replaces the interceptor, because it sees bytes and statuses. It avoids a URL after any failure before a response,
after status 502 to 504, after 3 s without a response, and at any end of a stream. It ends a stream with the Go SDK's timeouts.

**Cost.** A script cannot send HTTP/2 pings, so a unary request without `timeoutMs` still waits for its node. Only later ones move.

**Test.** `web/test/unit/services.test.ts`.
