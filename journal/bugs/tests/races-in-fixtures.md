# The race detector failed on fixtures, and never saw production socket I/O

**Found by** a model acting as reviewer, and by the runs below.

| Cause | Fix |
| --- | --- |
| The router's tests read a count of losses without its lock | A getter that locks |
| The core's tests injected frames into a lane beside the link's own goroutine, which `federation.Handler` forbids: 32 reports | The harness passes one frame of a lane at a time |
| A test of retention reset a device's field without its lock, in one run of five. Two other tests did the like | They lock |
| A race build replaced all of `platform/tcp`'s reads and writes | It replaces only the system call |

No race was in the product. Race builds of the server and the generator ran `faults-short`, `node-faults-short` and `town-hall-short` once each, without a report or a violation.

**Cost.** `make test-race` runs each large package in several processes. It takes about 21 minutes of CPU time: 3 min 44 s on 11 shared cores. It omits the simulation, which was not run under the detector this time.

**In CI.** `.ci/run` has had `make test-race` since five runs in a row passed on c8c09931, in 225 to 290 s on 8 shared cores. Of five runs after the second fix, three passed, one was ended by a time limit after the main module had passed, and one found the third race.
No whole run followed that fix.

**Test.** `make test-race`.
