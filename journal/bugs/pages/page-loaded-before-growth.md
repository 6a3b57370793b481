# A page that was open when its server got more nodes could not reach them

**Found by** a model tester, in Chromium against real servers.

**How it showed.** The operator added two nodes during a call, and restarted the first. The call moved, but every moderation request failed. After the loss of that node, an outage of 4 s ended the membership (P6, P8).

**Cause.** [The wider policy](web-known-page-csp-failover.md) was sent only if the server had `[nodes]` when the page loaded.

**Fix.** Every server sends it.

**Cost.** The page of a single node may send HTTP requests to the hosts that it could already reach by WebSocket. A page of release 0.2 keeps its policy until a reload.

**Test.** `TestPolicyAllowsRequestsToNodesThatAreAddedLater`.
