# The race detector crashed in tests on virtual time

**Found by** a model tester in `internal/edge`, as a lead. A full run then crashed in `client` and the simulation, inside ThreadSanitizer and without a report of a race.

**Cause.** By the source of Go 1.26, all timers of a `synctest` bubble share one race context (`unlockAndRun` in `runtime/time.go`), while outside a bubble each processor has its own. Two threads that run due timers
at once would corrupt it. I did not confirm that with a smaller program.

**Fix.** `make test-race` uses one processor. The detector works from the order of synchronisation, so it needs no parallelism.

**Runs.** With several processors, every other package finished. The only two races were in tests of `internal/core`, which changed their harness without synchronisation, and are fixed. With one processor, `client`,
`internal/edge` and all 209 tests of the simulation passed, the last in one process each.
