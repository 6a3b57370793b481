# Behind a load balancer, a Go watch needed 18 s to leave a hung node

**Found by** a model tester, as a lead. A unit test showed 15 s of it. It was not repeated on real processes.

**Cause.** The stream fails after 3 s of silence. If the next one reaches the same node, it waited the 15 s that cover the start of a server with one URL.

**Fix.** Those 15 s begin once there is a connection. The dial and the TLS handshake get 5 s.

**Cost.** A watch whose handshake takes over 5 s fails as `UNAVAILABLE`. A script cannot see a handshake, so TypeScript still waits 15 s, and so does Go without TLS.

**Not changed.** No promise bounds that wait: P8's 10 s are for devices, and the lockout depends on keys, not on the SFU. The 15 s let a watch outlast a server's start. With three real
nodes behind a load balancer, a watch in Node had its next first response 13 s after its node was paused. `docs/api.md#connecting-an-sfu` now states the wait.

**Test.** `TestWatchOfTheOnlyURLGivesUpAHungHandshakeEarly`.
