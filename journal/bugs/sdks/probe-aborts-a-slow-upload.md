# The SDKs aborted a request that was still being sent

**Found by** a model tester, as a lead. A model developer showed it with the Go SDK and three real nodes behind a rate limit.

**How it showed.** `PublishDirectory` failed as `UNAVAILABLE` after 8 s, with 100 KiB at 64 kbit/s, 200 KiB at 128 kbit/s and 500 KiB at 256 kbit/s.

**Cause.** The probes waited behind the body. So did Go's HTTP/2 ping, and a server is silent until it has a whole frame, of up to 512 KiB.

**Fix.** In both SDKs the timeout grows by 1 s for each whole 4 KiB of the request, up to the 60 s in which a server reads one. Go sends frames of 4 KiB.
Counting the reads of the body was rejected: the socket buffers them, and `fetch` does not report them.

**Cost.** A large request on a hung node fails that much later, unless a ping fails first.

**Tests.** `TestUnansweredProbesAbortNoSlowUpload`, `TestHTTP2PingsAbortNoSlowUpload` and `web/test/unit/services.test.ts`.

## A related lead that is no bug

A `GetRoster` on a paused leader failed with "http2: client connection lost". That is the ping's timeout, for a request with a deadline. With each of three real nodes paused in turn,
the request failed as `UNAVAILABLE` after 8 s, and the next succeeded on another node within 12 ms. Neither SDK repeats a request that a node may have received; `client/testdata/failover.json` tests both.
