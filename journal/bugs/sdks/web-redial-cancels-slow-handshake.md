# A browser with a long round trip cancelled each redial just before it opened

**Found by** a model tester, with three nodes behind a TCP load balancer, a round trip of 920 ms, and a hung node or dead connections.

**How it showed.** Chromium cancelled six WebSockets, was muted for 11 s, and lost its membership.

**Cause.** The fix of [the hung probes](web-probe-reuses-hung-connection.md) replaced a WebSocket 2.7 s after its dial began, whatever the link. TCP, TLS and the upgrade take
three round trips, and the token function counted too.

**Fix.** The timeout runs from the creation of the WebSocket. It is the duration of the last handshake plus 0.5 s, between 2.5 s and 4.4 s. From the eighth dial on it is 4.4 s,
because the link may have become slower.

**Rejected.** One longer timeout for all: a device on a fast link whose first redial reaches the hung node would miss P8's 10 s. Giving the probe a connection of its own: a script can
select another pool only by its credentials mode, and that pool's connection can be dead too.

**Cost.** A device whose link becomes that slow at the moment of the fault still loses two WebSockets. It is back about 15 s after its last keep-alive, within the lease, and muted for part of that.

**Tests.** The four "completes a handshake" in `web/test/unit/failover.test.ts`.
