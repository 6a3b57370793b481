# Behind a load balancer, a browser's probes waited on a connection to the lost node

**Found by** a model tester, with three nodes behind a TCP load balancer, one of them paused, and a page that had made one API request.

**How it showed.** Chromium was back after 17 s. Firefox lost its membership.

**Cause.** The first redial reached the lost node too. Each later one waited for its probe, which the browser sent on its pooled HTTP/2 connection to that node.

**Fix.** While all earlier dials to a URL hang, a new WebSocket replaces the old one without a probe: every 2.7 s in the first 14 s after a connection fell silent, and for
the first three repetitions of a first dial.

**Rejected.** Doing so without a bound: browsers delay WebSockets after failures, which would cost the membership after a long outage. Doing so after a closed connection too was tried, and
cancelled dials to a restarting server for nothing.

**Cost.** Up to five more cancelled WebSockets in a silent outage. The bound left the browser waiting in a longer one, and [is gone](browser-misses-grace-after-power-loss.md).

**Tests.** The two "whose probes hang" in `web/test/unit/failover.test.ts`.
