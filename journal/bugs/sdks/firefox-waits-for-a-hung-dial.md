# Firefox over HTTP/1.1 waited for a hung dial beyond the grace period

**Found by** a model tester, with the call page in Firefox. The server's machine dropped packets for 25 or 40 s, and refused dials for 5 s.

**How it showed.** The page connected 10 to 11 s after the server's start, and had lost its membership (P6). That happened in 8 of 10 runs while the server
[selected HTTP/1.1 for Firefox](distant-firefox-fails-over-late.md). Before that change it happened in 0 of 8 runs, but in 3 of 4 with `GODEBUG=http2server=0`.

**Cause.** `Transport.#handleProbeAnswer` stops the redial timer and keeps one WebSocket. That one hung for its whole timeout of 9.4 s, which exceeds the grace period of 9 s. The next opened at once.
A socket from the outage stayed in SYN-SENT throughout, so Firefox probably made the WebSocket wait for it.

**Fix.** That WebSocket gets as long as the last handshake took plus 0.5 s, and at least 2.5 s. The second gets twice that, and so on up to 9.4 s, in case the network has become slow.
Other browsers than Firefox add the 5 s for which Chromium may delay it.

**Rejected.** A timeout from the probe's duration: a probe took up to 6 s on loopback, because it had waited for such a socket itself.

**Cost.** A handshake that has become much slower is repeated. The SDK reads the user agent.

**Tests.** `web/test/unit/hung-dial.test.ts`. In real Firefox without HTTP/2, the first WebSocket hung in 4 of 7 runs with the fix, and the page connected 2.9 to 6.5 s after the start in those.
