# After an outage of minutes, Firefox reconnected up to 49 s late

**Found by** a model acting as tester, with one tab and an outage of 330 s, or four tabs and 71 s.

**How it showed.** Firefox missed the grace period, and rejoined as a new membership (P6).

**Cause.** One dial in 32 skipped the health check, in case something blocks HTTP requests. Each failed WebSocket makes Firefox delay the next one longer, up to 60 s.

**Fix.** In Firefox a call sends one health check while it is connected. If that is answered, nothing blocks them, and only one dial in 1,024 skips it.

**Cost.** One more request for each call in Firefox. A page that blocks the health check still has the delay.

**Test.** "Firefox trusts its failed probes" in `web/test/unit/sweep.test.ts`.
