# Firefox over HTTP/1.1 waited for a hung dial beyond the grace period

**Found by** a model tester, with the call page in Firefox. The server's machine dropped packets for 25 or 40 s, and refused dials for 5 s.

**How it showed.** The page connected 10 to 11 s after the server's start, and had lost its membership (P6). That happened in 8 of 10 runs while the server
[selected HTTP/1.1 for Firefox](distant-firefox-fails-over-late.md). Before that change it happened in 0 of 8 runs, but in 3 of 4 with `GODEBUG=http2server=0`.

**Cause.** `Transport.#handleProbeAnswer` stops the redial timer and keeps one WebSocket. That one hung for its whole timeout of 9.4 s, which exceeds the grace period of 9 s. The next opened at once.
A socket from the outage stayed in SYN-SENT throughout, so Firefox probably made the WebSocket wait for it.

**No fix was tried.** There was no time to test a change of the redials in real browsers. The server selects HTTP/2 for Firefox again, and 4 of 4 runs then passed.
The SDK's defect remains wherever Firefox gets HTTP/1.1, as from a proxy without HTTP/2.

**Test.** [An expected failure](../test/known-issues/firefox-waits-for-a-hung-dial) in virtual time. It scripts the hang and omits the refusals, so a fix also needs several runs in Firefox.
