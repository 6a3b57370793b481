# The Go SDK aborted a response that was still arriving

**Found by** a model tester, on real processes. It was a regression of [the probes](sdks-differ-in-failover.md).

**How it showed.** At 128 kbit/s with two URLs, `rollcall history` failed as `unavailable` after 8 s, with half of a page received.

**Cause.** Only the answer to a probe restarted the timeout, and it waited behind the response on the same HTTP/2 connection.

**Fix.** The headers and each chunk of the response restart it too, as they already did in TypeScript. The export completes at 128 and 64 kbit/s.

**Cost.** None.

**Test.** `TestUnansweredProbesAbortNoArrivingResponse`.
