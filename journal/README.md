# Journal

One file for each design decision, with the options that lost, their numbers and the wrong guesses.
Figures here date from the decision; [docs/performance.md](../docs/performance.md) has the current ones.

| Area | Entry | Decision |
| --- | --- | --- |
| Roster | [sticky-and-delayed-events](sticky-and-delayed-events.md) | What came from Matrix, and what changed |
| | [renewals](renewals.md) | One renewal for each server, not a refresh event for each entry |
| | [replication](replication.md) | Numbered streams, marks and checkpoints |
| | [state-resolution](state-resolution.md) | Work in proportion to the fork |
| | [graph-contents](graph-contents.md) | Event contents are paged, and the page cache has a cap |
| | [large-graphs](large-graphs.md) | A huge graph has bounded memory and stalls no other room, and a revocation ends a split |
| | [graph-turns](graph-turns.md) | Origins, rooms and loads take turns, and a snapshot is written in chunks |
| | [timely-bans](timely-bans.md) | A ban applies by its proof, before it is attached |
| | [required-intents](required-intents.md) | Room version 2 rejects an event that differs from its intent |
| | [graph-loading](graph-loading.md) | A long fork loads in linear time |
| | [flat-memory](flat-memory.md) | Idle pages of a graph move to disk |
| | [commit-pipeline](commit-pipeline.md) | One mutex, and effects held back until the fsync |
| | [event-loop](event-loop.md) | One event loop, with pure state machines |
| | [graph-jobs](graph-jobs.md) | Large graphs are resolved by jobs |
| | [stale-requests](stale-requests.md) | An old request never overrides a later decision |
| | [retention](retention.md) | Expiry and erasure of attendance |
| Keys | [key-bundles](key-bundles.md) | Bundles, not one message for each recipient |
| | [key-repair](key-repair.md) | Only unconfirmed keys are repeated; reports wait for slow devices |
| | [key-rotation](key-rotation.md) | Rotation by deadline, not by a fixed window |
| | [sdk-memory](sdk-memory.md) | Key state for four million pairs |
| | [late-frames](late-frames.md) | Replay windows and key retention by time |
| Failures | [mirror-wait](mirror-wait.md) | An acknowledgement waits for one mirror |
| | [mirror-recovery](mirror-recovery.md) | When a restore may end |
| | [lost-leaves](lost-leaves.md) | Which memberships go on when a disk may have lost their leaves |
| | [disk-failure](disk-failure.md) | A failed write is a crash of the engine |
| | [relay-search](relay-search.md) | Finding a relay without a dial storm |
| | [link-priority](link-priority.md) | Events ahead of keys on one connection |
| | [sdk-reconnection](sdk-reconnection.md) | Reconnecting without losing the lease |
| | [resume-storm](resume-storm.md) | 18,000 devices return at once |
| | [overload](overload.md) | New work waits behind open connections |
| | [resume-mark](resume-mark.md) | The server issues the mark that gives a returning device priority |
| | [lock-convoys](lock-convoys.md) | Devices share a hold of the engine's mutex |
| | [packet-budget](packet-budget.md) | One packet budget under feedback |
| | [catch-up](catch-up.md) | Recoveries at peak load |
| | [cpu-reserve](cpu-reserve.md) | A reserve of CPU time for running calls |
| | [restart-admission](restart-admission.md) | Joins, handshakes and keys after a restart |
| | [partial-renewals](partial-renewals.md) | Recovery for each membership |
| | [several-nodes](several-nodes.md) | A server of several nodes |
| | [failover-time](failover-time.md) | Preloaded rooms, one pass for all edges and peers, and keys held as whole bundles |
| | [lease-handover](lease-handover.md) | Leases across a failover, and the links between nodes |
| | [duplicate-servers](duplicate-servers.md) | Two copies of one server |
| | [known-limits](known-limits.md) | Why the known limits remain |
| Interfaces | [device-connections](device-connections.md) | The cost of an idle connection |
| | [edge](edge.md) | Outboxes that hold state, and resume by difference |
| | [device-sessions](device-sessions.md) | Round trips, silence and failover in the SDKs |
| | [browser-client](browser-client.md) | The TypeScript SDK and the pages |
| | [browser-join](browser-join.md) | Joining a large call from a browser |
| | [webrtc-transform](webrtc-transform.md) | Encrypting WebRTC media |
| | [pages](pages.md) | The pages, as new users try them |
| | [tokens](tokens.md), [directory-exchange](directory-exchange.md) | Who a user is, and who a server is |
| | [local-federations](local-federations.md) | The demo's and the tests' server processes |
| Speed | [baseline](baseline.md) | The commit that speed work is compared with |
| | [earlier-measurements](earlier-measurements.md) | Figures of version 0.1 and before |
| | [server-speed](server-speed.md) | Queues, timers and wake-ups in the server |
| | [thread-wake-ups](thread-wake-ups.md) | Threads that follow the load, and cheaper messages |
| | [idle-connections](idle-connections.md) | A few workers read all idle connections |
| | [hand-written-code](hand-written-code.md) | Which fast paths save 3% |
| | [join-latency](join-latency.md) | Windows, fsyncs and rounds on the path of a join |
| | [generator-speed](generator-speed.md), [load-generator](load-generator.md) | The SDK's cost, and the generator's layout |
| Checking | [checker](checker.md) | Promises judged from what clients observe |
| | [simulation](simulation.md) | The real server on virtual time |
| | [protocol-model](protocol-model.md) | Leases and key validity in Spin |
| | [mutation-checks](mutation-checks.md) | Rules broken on purpose |
| | [stream-reuse](stream-reuse.md), [graph-bounds](graph-bounds.md), [awaited-events](awaited-events.md) | Stream digests, and the bounds on one server's streams, heads and control events |
| | [security-review](security-review.md), [promise-audit](promise-audit.md) | Reviews by models that wrote none of the code |
