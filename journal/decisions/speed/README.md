# Decisions: optimisations and records of measurements

| Entry | Decision |
| --- | --- |
| [baseline](baseline.md) | The commit that speed work is compared with |
| [earlier-measurements](earlier-measurements.md) | Figures of version 0.1 and before |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The correctness fixes against release 0.2 |
| [runs-of-the-fixes](runs-of-the-fixes.md) | Scenarios and seeds on the fixed code |
| [server-speed](server-speed.md) | Queues, timers and wake-ups in the server |
| [thread-wake-ups](thread-wake-ups.md) | Threads that follow the load, and cheaper messages |
| [idle-connections](idle-connections.md) | A few workers read all idle connections |
| [hand-written-code](hand-written-code.md) | Which fast paths save 3% |
| [join-latency](join-latency.md) | Windows, fsyncs and rounds on the path of a join |
| [generator-speed](generator-speed.md), [load-generator](load-generator.md) | The SDK's cost, and the generator's layout |
| [cold-join](cold-join.md) | The round trips of a cold join |
| [delivery-cost](delivery-cost.md) | The server's cost for each delivered key |
| [device-memory](device-memory.md) | Resident memory and keep-alives for each device |
| [join-rate](join-rate.md) | Signing and reading beside the event loop |
| [rejoin-rate](rejoin-rate.md) | The rejoins after an outage read nothing on the event loop |
| [packet-budget-causes](packet-budget-causes.md) | The packet budget throttled for causes that it cannot relieve |
| [return-of-a-large-server](return-of-a-large-server.md) | After a restart or an outage, the budget follows the returning devices |
| [where-the-time-goes](where-the-time-goes.md) | The phases of a join in `peak`, beside their limit |
| [loop-priority](loop-priority.md) | A higher priority for the busy event loop, and why it was deleted |
| [runs-on-many-machines](runs-on-many-machines.md) | Runs of the large server and large calls on many machines |
| [cost-of-the-invariants](cost-of-the-invariants.md) | What the new invariants cost in the storms |
| [server-cost](server-cost.md) | Shared ticks, fewer wake-ups, and what remains of `peak`'s CPU time and memory |
| [runs-against-earlier-releases](runs-against-earlier-releases.md) | The storms, `one-server` and `late-media` beside earlier releases, and the join rate |
| [runs-against-release-0.4](runs-against-release-0.4.md) | What this release's fixes cost in the storms and `one-server`, beside release 0.4 and the baseline |
| [large-server-recovery](large-server-recovery.md) | Where the time goes when a large server returns, on separate machines |
| [replay](replay.md) | A replay without reads on the event loop |
| [resume-window](resume-window.md) | The phases of a slow restart, and a window for resumes from their cost |
