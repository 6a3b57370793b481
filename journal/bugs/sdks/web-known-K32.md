# The TypeScript SDK waited 15 s on a first dial

**Found by** a model developer in an earlier round, and shown by a model tester with a stopped follower behind a TCP load balancer.

**Symptom.** The join took 15 s, where P8 allows 10 s.

**Cause.** Without a lease and with one URL, no timer started a second dial.

**Fix.** A second dial starts after 8.5 s, as in the Go SDK. That alone does nothing in a browser, where the answer to the second dial's probe
kept the first WebSocket. So an answered probe now replaces a WebSocket that has hung for more than 5.5 s.

**Cost.** A joiner dials a server that answers nothing every 8.5 s instead of every 15 s.

**Tests.** `web/test/unit/failover.test.ts`. Two tests in `connection.test.ts` asserted the interval of 15 s, and now assert the new one.
