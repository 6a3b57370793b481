# A slow token function or DNS lookup kept a Go device on a hung node for 15 s

**Found by** a model developer, who read the Go SDK for [the browser's mistake](web-redial-cancels-slow-handshake.md).

**How it showed.** In a unit test, the first redial reached a hung node and the token function took 2 s. The next TCP connection followed after 14.5 s instead of 5.5 s.

**Cause.** Each dial but the oldest was cancelled 1 s after its start if it had no TCP connection. That second covers one round trip, but the token function and the DNS lookup
counted too. So no dial could finish until the oldest timed out. With an uncached lookup, a round trip of over 0.5 s is enough.

**Fix.** The second begins with the TCP handshake.

**Cost.** While the token function or the resolver hangs, up to 30 dials wait for it, instead of three. A lookup inside `Options.Dial` still counts.

**Test.** `TestRedialOutlastsASlowTokenFunction`. No test covers the lookup.
