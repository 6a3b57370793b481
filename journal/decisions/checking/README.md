# Decisions: the checker, the simulation and reviews

| Entry | Decision |
| --- | --- |
| [checker](checker.md) | Promises judged from what clients observe |
| [checker-speed](checker-speed.md) | Checking a call of 20,000 on 100 servers under faults |
| [simulation](simulation.md) | The real server on virtual time |
| [protocol-model](protocol-model.md) | Leases and key validity in Spin |
| [mutation-checks](mutation-checks.md) | Rules broken on purpose |
| [stream-reuse](stream-reuse.md), [graph-bounds](graph-bounds.md), [awaited-events](awaited-events.md) | Stream digests, and the bounds on one server's streams, heads and control events |
| [security-review](security-review.md), [promise-audit](promise-audit.md) | Reviews by models that wrote none of the code |
| [limit-review](limit-review.md) | Review of the limits |
| [takeover-review](takeover-review.md) | Review of the takeover and of nodes that only serve devices |
| [upgrade-rehearsal](upgrade-rehearsal.md) | The upgrade from release 0.3 on real processes |
| [deleted-code](deleted-code.md) | Deleted and shared code |
| [independent-check](independent-check.md) | The independent check |
| [seed-campaign](seed-campaign.md) | New seeds of every simulation schedule |
| [key-review](key-review.md) | Review of buckets, unmuting, summaries and lobbies |
| [review-of-room-version-4](review-of-room-version-4.md) | Review of room version 4, attendees and key retirement |
| [speed-and-sfu-review](speed-and-sfu-review.md) | Review of the speed work, the SFU gateway and sealed messages |
| [move-and-lanes-review](move-and-lanes-review.md) | Review of the vector X25519, the move off a leader and the takeover under load |
| [operator-and-dial-review](operator-and-dial-review.md) | Review of the operator's fixes, and of the SDKs' dialling, hands and messages |
| [town-hall-review](town-hall-review.md) | A review of the stage, guests and transfers |
| [town-hall-trial](town-hall-trial.md) | A town hall from the manual alone |
| [restrictions-review](restrictions-review.md) | A review of durable bans and silences, the unsaved answer, and the tests that they changed |
| [media-review](media-review.md) | Review of the mutes, LiveKit's frames and devices, and the SDKs' lobbies |
| [rights-review](rights-review.md) | A review of final reasons, ended rights, closed notices and shares, and the tests that they changed |
| [backlog-and-copies-review](backlog-and-copies-review.md) | Review of backlogs, slow disks, panics, two copies of a server, and the refusal of release 0.3 |
| [fragments-and-leases-review](fragments-and-leases-review.md) | Review of fragmented turns, keep-alives that pass joins, the eviction of connections, and the checker's rules for bans |
| [request-window-review](request-window-review.md) | Review of the request window, the priority of late peers, and the checker's rule for a shed rejoin |
| [reproductions-after-the-fixes](reproductions-after-the-fixes.md) | Which independent reproductions pass, and the violations in their runs |
| [slow-machines](slow-machines.md) | Slow cores, edges and disks, and short pauses, as faults of the simulation |
| [restart-and-thin-link-review](restart-and-thin-link-review.md) | Review of repeated keys, the packet budget after a restart, and thin links |
| [takeover-review](takeover-review.md) | Review of prepared rooms and slow nodes, with a rolling upgrade and a rollback |
| [addition-age-review](addition-age-review.md) | Review of dated additions, held members and cut-off peers |
| [rejoin-and-replay-review](rejoin-and-replay-review.md) | Review of pinned rows, recent events in memory, prefetched rooms, the parallel replay, and the rollback to 0.4 |
| [limits-on-separate-machines](limits-on-separate-machines.md) | Every run of the largest fault scenarios on 40 machines, with its violations |
| [excuses](excuses.md) | What counts as an overload, who dates a ban, and which excuses stay |
| [excuses-review](excuses-review.md) | Each excuse of the checker with the sentence that grants it, and the changed tests |
| [restart-and-slowness-review](restart-and-slowness-review.md) | Review of the resume window, slow loops and nodes, and faster relays, with a rolling upgrade and a rollback |
| [browser-mute-review](browser-mute-review.md) | Review of mutes, provided tracks and clock steps in the TypeScript SDK |
| [old-copies-review](old-copies-review.md) | Review of tombstones, standbys, exports and erased invitations, with the rollback to 0.4 |
| [dial-review](dial-review.md) | Review of the congestion backoff, slow paths, dials through voters, the resume reserve and shared OIDC keys |
| [operator-tools-test](operator-tools-test.md) | Backups, upgrades from every release, changes of nodes and interrupted commands on real processes |
| [typescript-checker](typescript-checker.md) | The promise checker of the TypeScript SDK, transcripts for both SDKs, and a WebRTC test on a starved core |
| [clients-behind-proxies](clients-behind-proxies.md) | Both SDKs, the call page and LiveKit behind nginx and HAProxy, and beside release 0.4 |
| [overload-and-many-nodes](overload-and-many-nodes.md) | A test of overload, starvation, long histories and 32 nodes, on real processes |
| [rights-campaign](rights-campaign.md) | Random runs on real processes, planted faults and costs of the five invariants of rights |
| [locks-and-hardening-review](locks-and-hardening-review.md) | Review of the operator's file locks, and of honest servers under the defences against malicious peers |
| [checker-and-hands-review](checker-and-hands-review.md) | Review of the changes of the checker and of existing tests, starts on a failing disk, and hands after an outage |
| [sdk-queue-and-clock-review](sdk-queue-and-clock-review.md) | The SDKs' update queue, clock steps in Node and Chromium, key requests across a cut, and the burst rate on a healthy host |
| [restrictions-and-pauses-review](restrictions-and-pauses-review.md) | Review of restrictions under wrong clocks, of pauses, lease fetches and the replay, and a town hall through an upgrade and a rollback |
| [redemption-cache-review](redemption-cache-review.md) | Review of the redemption cache, skipped updates, the bound of a stall and the other late fixes |
| [final-record-check](final-record-check.md) | P1 to P9 on the last build, from the records of real processes under faults |
