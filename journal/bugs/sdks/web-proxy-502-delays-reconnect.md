# Behind a proxy, Firefox reconnected too late after a restart

**Found by** a model tester, with six Firefox pages on another origin and a proxy that answered 502 for 45 s.

**Symptom.** Devices reconnected up to 22 s after the server's return, and most lost their memberships.

**Cause.** The probe before each redial used `no-cors`, so the proxy's 502 was opaque and counted as an answer. Each redial opened a
WebSocket, and Firefox delays the next one longer after each failure.

**Fix.** `/healthz` allows every origin, and `Welcome` says so. The SDK probes a URL that has said so with `cors`. Using `cors` everywhere would have
made every probe of the previous release fail.

**Cost.** One field in `Welcome`. It also [broke the return to the previous release](web-probe-fails-after-rollback.md).

**Tests.** `web/test/unit/failover.test.ts`, and `TestWelcomeDescribesTheNodeAndItsHealthCheck` in `internal/gateway`.
