# Firefox with a long round trip left a hung node too late

**Found by** a model tester, with three nodes that end TLS themselves, and a round trip of 900 ms.

**How it showed.** Firefox resumed 12 to 13 s after its node was paused (P8), and Chromium within 8.2 s.

**Cause.** Firefox offers HTTP/2 for its first WebSocket to a host. The server selected it, but has no WebSockets in HTTP/2, so Firefox connected again: 8 round trips instead of 4.
With `GODEBUG=http2server=0` the same run took 8.5 s.

**Fix.** The server selects HTTP/1.1 for Firefox, which it recognises by the extension for delegated credentials in the ClientHello. The tester's script then took 8.5 to 8.6 s in 3 runs, and 9.4 s at 970 ms.

**Rejected.**

- A request to every node before the fault took 9.0 s. It costs each browser a handshake with each node, also during an overload.
- HTTP/1.1 for every client that offers it would reach gRPC clients and proxies that offer both protocols, but need HTTP/2.

**Cost.** Firefox needs a connection for each concurrent request, and allows six to a node. A proxy that ends TLS selects the protocol itself, so [the manual](../docs/nodes.md) says what it needs. No such proxy was tested.

**Test.** "the server selects http/1.1 for Firefox" in `web/test/pages/main-flows.test.ts` uses the real browser, so it also fails if Firefox drops the extension.
