# Devices lost their memberships while they dialled stopped or hung nodes

**Found by** a model acting as tester, in three ways, on real processes with the Go SDK.

**How it showed.** Three voters restarted while 13 device-only nodes stayed down, and about 60 of 72 devices got `LEASE_EXPIRED` (P6). With two of five voters paused, a restart of the others
ended 30 to 75 of 145 memberships. With 12 device-only nodes paused, senders stayed muted for 14 to 26 s (P8).

**Cause.** Each refusal cost 0.5 to 1 s. Each hung dial cost 5.5 s once a count had reached half of the URLs, and that count was of dials, not of nodes. The TypeScript SDK took up to 0.9 s for each URL.

**Fix and cost.** [The sweep](../../decisions/failures/dial-sweep.md).

**Tests.** `client/sweep_test.go` and `web/test/unit/sweep.test.ts`. `TestRedialAfterAResetPassesAHungMinorityInTime` expected the pause of 5.5 s after a minority of the nodes, which was the bug. It now expects it after all.
