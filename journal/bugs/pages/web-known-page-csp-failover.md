# The page's policy blocked the probes of other nodes

**Found by** a model tester, in Chromium against real servers.

**How it showed.** With the page's node dead, a network outage of 4 s ended the membership.

**Cause.** `connect-src` allowed WebSockets to any host, but HTTP only to the page's origin. The SDK sends `HEAD /healthz` before it redials.

**Fix.** A server with `[nodes]` allows HTTP to the same hosts as WebSockets. Listing the nodes' URLs was rejected, because an open page would lack a
node that is added later.

**Cost.** The policy is wider there, by hosts that a script could already reach by WebSocket. It now applies [to a server of one node too](page-loaded-before-growth.md).

**Tests.** The first of `web/test/pages/nodes.test.ts`.
