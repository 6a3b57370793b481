# Behind a load balancer, a Go watch needed 18 s to leave a hung node

**Found by** a model tester, as a lead. A unit test showed 15 s of it. It was not repeated on real processes.

**Cause.** The stream fails after 3 s of silence. If the next one reaches the same node, it waited the 15 s that cover the start of a server with one URL.

**Fix.** Those 15 s begin once there is a connection. The dial and the TLS handshake get 5 s.

**Cost.** A watch whose handshake takes over 5 s fails as `UNAVAILABLE`. A script cannot see a handshake, so TypeScript still waits 15 s, and so does Go without TLS.

**Test.** `TestWatchOfTheOnlyURLGivesUpAHungHandshakeEarly`.
