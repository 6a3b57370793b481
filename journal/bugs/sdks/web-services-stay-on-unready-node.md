# Behind a load balancer, API clients stayed on a cut-off node

**Found by** a model tester, with three nodes behind a TCP load balancer, from Chromium and from Node.

**How it showed.** Every request failed as `UNAVAILABLE` for as long as the node was cut off, so a moderator's page could not ban.

**Cause.** The balancer had removed the node, but kept its connections. With one URL the SDK has no other to try, and `fetch` reused its connection.

**Fix.** A node that is not ready answers API requests with `Connection: close`, which is a GOAWAY in HTTP/2. Running requests finish.

**Cost.** One check of readiness for each request on a server of several nodes, and one handshake for each while the node is not ready.

**Test.** `TestNodeThatIsNotReadyKeepsNoConnectionOfAnAPIClient`.
