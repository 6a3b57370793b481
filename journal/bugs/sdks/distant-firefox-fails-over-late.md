# Firefox with a long round trip left a hung node too late

**Found by** a model tester, with three nodes that end TLS themselves, and a round trip of 900 ms.

**How it showed.** Firefox resumed 12 to 13 s after its node was paused (P8), and Chromium within 8.2 s.

**Cause.** Firefox offers HTTP/2 for its first WebSocket to a host. The server selected it, but has no WebSockets in HTTP/2, so Firefox connected again: 8 round trips instead of 4.
With `GODEBUG=http2server=0` the same run took 8.5 s.

**Tried and undone.** The server selected HTTP/1.1 for Firefox, which it recognised by the extension for delegated credentials in the ClientHello. The tester's script then took 8.5 to 8.6 s in 3 runs, and 9.4 s at 970 ms.
A second model tester found three worse bugs in that. Firefox allows six such connections to a node, so six `WatchRosters` streams blocked its requests and redial probes, and the device lost its
membership in 3 of 3 runs. So did the call page after a reboot of its server. And it began to [resend writes](browser-executes-a-write-twice.md) after a reset.

**Rejected.**

- A request to every node before the fault took 9.0 s. It costs each browser a handshake with each node, also during an overload.
- HTTP/1.1 for every client that offers it would reach gRPC clients and proxies that offer both protocols, but need HTTP/2.

**Not tried.** WebSockets in HTTP/2 (RFC 8441). The gateway's poller and admission need a socket for each device.

**Fix.** In Firefox, while frames are over 350 ms old, the SDK requests `/healthz` every 20 s from the node that it would dial next. Firefox then needs one connection for its WebSocket.

**Wrong guess.** Any request would do. After a single one without credentials, Firefox still needed two connections.

**Cost.** One idle connection for each distant Firefox. If that node is lost too, the next still needs two connections.

**Tests.** "only a distant Firefox" in `web/test/unit/failover.test.ts`. `web/test/browser/firefox-dial.test.ts` counts real Firefox's connections, and finds two if the SDK's request has no credentials.
In real Firefox at 900 ms, the next node's first frame came 7.8 to 8.7 s after the pause in 4 runs, against 12.2 and 13.0 s before.
