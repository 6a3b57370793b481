# Chromium redialled too rarely when refusals followed a power loss

**Found by** a model reviewer of the tests for [a browser after a power loss](browser-misses-grace-after-power-loss.md), whose model had only dropped dials.

**How it showed.** In real Chromium, the server's machine dropped packets for 95 s, and then refused dials for 15 to 30 s while the probes still hung. Dials were up to 6.5 s apart.
P6 leaves 4 s to a device that can reach the server only after 5 s. With 4.7 s of that, the page connected up to 8.7 s into the grace period of 9 s. None of those five runs lost the membership.
The page must be four minutes old, since Chromium counts its first WebSockets as successes until then.

**Cause.** A WebSocket began every 4.5 s, and Chromium delayed each by 1 to 5 s. TCP repeats a dropped SYN, which fills those gaps, but not a refused one.
Once the probes were refused too, the first WebSocket began its delay only after a probe's answer.

**Tried and undone.** The SDK estimated Chromium's throttling. While dials were refused, each skipped its probe if probes hung or the page was throttled already, and a probe's answer cancelled no throttled WebSocket.
In four real runs, dials were at most 3.8 s apart. But a model tester then lost 10 of 29 memberships, against none before, behind nginx at a round trip of 700 to 900 ms.
By the code, a 502 takes three round trips and Chromium connects one WebSocket at a time, so the dials queued and used up their timeouts. That is worse than this bug.

Firefox cannot dial more often, because each refused WebSocket raises its delay, up to 60 s. After 60 s of drops and 30 s of refusals it connected within 0.9 s, in one run with HTTP/2 and one without.

**Why the bound of 10 WebSockets in 65 s cannot stay.** While probes hang they send no packet, and a refused WebSocket sends one SYN. P6 needs a SYN every 4 s, which is 17 WebSockets in 65 s.
In the real runs the probes' sockets stayed in TCP's backoff for about 55 s after the refusals began. A dropped WebSocket covers at most 11 s, so a long power loss reaches Chromium's 16 failures in four minutes too.
The bound holds where probes work: at most 10 WebSockets in 200 s.

**Partly fixed on the server.** A leave waits for 17.5 s after a start or a pause if the entry's TTL has ended, since no roster shows it then. That covers a gap of 8.5 s at a round trip of 1 s
(`TestThrottledBrowserKeepsItsMembershipThroughALongOutage`). A longer period after every start would keep a silent device for over 30 s through a short restart. A server without peers cannot tell the two apart after a reboot.

**The same wait without a peer's proof** was tried and undone. The server hides such a member after 9 s anyway, so only its leave would be later. But that applies to every start of a server without peers, six tests require the
leave at 9 s, and a crash during the wait shows the member again (P2).

**The wait delayed joins.** The budget reserved a resume for each absent device until its leave. With 20 devices lost in an outage of 95 s and a budget of 200 packets a second, a join at the start took 17.6 to 18.6 s in the simulation.
After the grace period the edges are now told of at most one absent device, which still admits late handshakes (`TestJoinAfterALongOutageWaitsOnlyForTheGracePeriod`).

**Test.** [An expected failure](../../../test/known-issues/throttled-browser-dials-late).
