# A backup from a healthy server failed after its own process was paused

**Found by** a model tester, on real processes, as a regression of [the probes during a download](backup-hangs-on-a-silent-node.md).

**How it showed.** `rollcall backup` was stopped for 20 s on a slow link. At `SIGCONT`, 11 of 16 commands failed with "the server has answered neither the request nor /healthz", although the next bytes were in the socket.
Other requests without a deadline and `WatchRosters` failed likewise in tests of both SDKs.

**Cause.** One timer measured the server's silence, and it expired during the client's pause.

**Fix.** Both SDKs measure each such timeout in two consecutive halves. A pause consumes only the half in which it starts, and a healthy server is heard within the first. The timeouts are unchanged.

**Rejected, by reasoning.** Counting short ticks, or rearming each timer that fires late. A browser throttles the timers of a hidden tab, which would multiply the timeout or disable it.

**Cost.** After a pause, a silent node is detected up to half a timeout later. A pause still ends a request whose server had been silent for half the timeout before it. A caller's own deadline includes pauses.

**Tests.** `TestRequestsSurviveAPauseOfTheirProcess`, and `web/test/unit/paused-request.test.ts`.
