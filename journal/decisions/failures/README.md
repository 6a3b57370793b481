# Decisions: mirrors, several nodes, failover and overload

| Entry | Decision |
| --- | --- |
| [mirror-wait](mirror-wait.md) | An acknowledgement waits for one mirror |
| [mirror-recovery](mirror-recovery.md) | When a restore may end |
| [lost-leaves](lost-leaves.md) | Which memberships go on when a disk may have lost their leaves |
| [disk-failure](disk-failure.md) | A failed write is a crash of the engine |
| [relay-search](relay-search.md) | Finding a relay without a dial storm |
| [slow-paths](slow-paths.md) | A link leaves a slow path for a prompt and much faster one |
| [link-priority](link-priority.md) | Events ahead of keys on one connection |
| [sdk-reconnection](sdk-reconnection.md) | Reconnecting without losing the lease |
| [resume-storm](resume-storm.md) | 18,000 devices return at once |
| [overload](overload.md) | New work waits behind open connections |
| [resume-mark](resume-mark.md) | The server issues the mark that gives a returning device priority |
| [resume-reserve](resume-reserve.md) | Joins leave a connection for every membership |
| [lock-convoys](lock-convoys.md) | Devices share a hold of the engine's mutex |
| [packet-budget](packet-budget.md) | One packet budget under feedback |
| [catch-up](catch-up.md) | Recoveries at peak load |
| [cpu-reserve](cpu-reserve.md) | A reserve of CPU time for running calls |
| [slow-node](slow-node.md) | A node measures its availability, and leaves its work to a much faster one |
| [dials-through-voters](dials-through-voters.md) | A leader that does not reach a peer dials it through another voter |
| [restart-admission](restart-admission.md) | Joins, handshakes and keys after a restart |
| [partial-renewals](partial-renewals.md) | Recovery for each membership |
| [several-nodes](several-nodes.md) | A server of several nodes |
| [failover-time](failover-time.md) | Preloaded rooms, one pass for all edges and peers, and keys held as whole bundles |
| [lease-handover](lease-handover.md) | Leases across a failover, and the links between nodes |
| [duplicate-servers](duplicate-servers.md) | Two copies of one server |
| [known-limits](known-limits.md) | Why the known limits remain |
| [deadlines-across-failovers](deadlines-across-failovers.md) | Deadlines across failovers and restarts |
| [mirror-quorums](mirror-quorums.md) | A start hears a quorum of mirrors |
| [node-upgrade](node-upgrade.md) | Upgrading the nodes of a server to store format 6 |
| [one-replay](one-replay.md) | Late records are replayed only at a start |
| [quarantine](quarantine.md) | The end of a Raft log is quarantined |
| [store-format-6](store-format-6.md) | One resumable migration to format 6 |
| [early-vote](early-vote.md) | A bare majority votes before it serves |
| [keep-alives-pass-requests](keep-alives-pass-requests.md) | Keep-alives pass the requests of a long batch |
| [request-window](request-window.md) | Requests wait at their edge, by class |
| [mirror-backpressure](mirror-backpressure.md) | Joins yield to mirrors that are behind |
| [lapsed-leases](lapsed-leases.md) | Lapsed leases while no leader lasts |
| [large-server-leads](large-server-leads.md) | Three leads from runs on one machine |
| [node-loss-detection](node-loss-detection.md) | How a device learns that its node is lost |
| [takeover](takeover.md) | A takeover that costs what changed |
| [prepared-rooms](prepared-rooms.md) | Followers prepare the adoption, and local rooms wait |
| [locally-dropped-packets](locally-dropped-packets.md) | The budget did not see the packets that its own host dropped |
| [stalled-uplink](stalled-uplink.md) | Key requests hid a stalled uplink |
| [forwarding-under-a-backlog](forwarding-under-a-backlog.md) | A backlog that asked for its own growth |
| [large-server-without-a-leader](large-server-without-a-leader.md) | Work that grew when a large server had no leader |
| [remaining-answers](remaining-answers.md) | Small fixes of wrong answers |
| [returned-record-dates](returned-record-dates.md) | A returned record precedes the start that lost it |
| [undecided-entries](undecided-entries.md) | A failover neither removes nor adds a member that it is unsure of |
| [panics](panics.md) | A panic restarts the core, and its suspects are refused |
| [unsaved-restrictions](unsaved-restrictions.md) | A restriction succeeds only once it is saved |
| [slow-event-loop](slow-event-loop.md) | A slow event loop's backlog must not feed itself |
| [peer-backlog](peer-backlog.md) | Restrictions and renewals pass a slow server's backlog |
| [ranking-two-copies](ranking-two-copies.md) | A duplicate proof is judged by the logs as they are now |
| [dial-sweep](dial-sweep.md) | A device without a connection dials every URL within 5 s |
| [addition-age](addition-age.md) | A reader gains a member only on evidence that is under 5 s old at the write |
| [endings-in-old-copies](endings-in-old-copies.md) | A backup, a stale mirror or a standby undoes no saved restriction |
| [congestion-backoff](congestion-backoff.md) | Dials and the floor of the rate back off on a congested path |
| [burst-limit](burst-limit.md) | A sudden load starts at a rate that the host has carried |
