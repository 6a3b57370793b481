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
| | [core-layout](core-layout.md) | The loaded rooms are a package of their own |
| | [elapsed-clock](elapsed-clock.md) | A durable clock for ages |
| | [join-order](join-order.md) | The order of joins and removals on the elapsed clock |
| | [reboot-downtime](reboot-downtime.md) | Peers measure the downtime of a reboot |
| | [room-sync](room-sync.md) | One state machine decides whether a room is complete enough |
| | [room-version-2-migration](room-version-2-migration.md) | Migrating rooms of version 2 |
| | [unconfirmed-dates](unconfirmed-dates.md) | An unconfirmed date deletes and discloses nothing |
| | [unproved-bans](unproved-bans.md) | Failing closed against hostile servers |
| | [attendees](attendees.md) | Attendees write no control event |
| | [erasure-by-index](erasure-by-index.md) | Erasure and export by an index |
| | [joins-in-transit](joins-in-transit.md) | A removal and a join in transit |
| | [key-retirement](key-retirement.md) | The retirement of stolen keys |
| | [room-version-4](room-version-4.md) | Room version 4: one setting event, and older servers refused |
| | [summary-rosters](summary-rosters.md) | Summary rosters |
| | [guests](guests.md) | Guests, knocks and admissions |
| | [invitations](invitations.md) | Room lists, invitations and rings |
| | [lost-joins](lost-joins.md) | A resume restores its lost join |
| | [room-transfer](room-transfer.md) | The transfer of a room |
| | [stage](stage.md) | The stage: grants as call events |
| | [trusted-names](trusted-names.md) | Trusted names, and several providers |
| Keys | [key-bundles](key-bundles.md) | Bundles, not one message for each recipient |
| | [key-repair](key-repair.md) | Only unconfirmed keys are repeated; reports wait for slow devices |
| | [key-rotation](key-rotation.md) | Rotation by deadline, not by a fixed window |
| | [sdk-memory](sdk-memory.md) | Key state for four million pairs |
| | [late-frames](late-frames.md) | Replay windows and key retention by time |
| | [bucket-keys](bucket-keys.md) | Bucket keys |
| | [key-replies](key-replies.md) | The members' replies to a joiner |
| | [leaderless-keys](leaderless-keys.md) | Keys without a leader |
| | [unmuting](unmuting.md) | Unmuting |
| | [livekit-key-provider](livekit-key-provider.md) | Rollcall's keys in LiveKit's own frame format |
| | [sealed-messages](sealed-messages.md) | Sealed messages |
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
| | [deadlines-across-failovers](deadlines-across-failovers.md) | Deadlines across failovers and restarts |
| | [mirror-quorums](mirror-quorums.md) | A start hears a quorum of mirrors |
| | [node-upgrade](node-upgrade.md) | Upgrading the nodes of a server to store format 6 |
| | [one-replay](one-replay.md) | Late records are replayed only at a start |
| | [quarantine](quarantine.md) | The end of a Raft log is quarantined |
| | [store-format-6](store-format-6.md) | One resumable migration to format 6 |
| | [early-vote](early-vote.md) | A bare majority votes before it serves |
| | [lapsed-leases](lapsed-leases.md) | Lapsed leases while no leader lasts |
| | [large-server-leads](large-server-leads.md) | Three leads from runs on one machine |
| | [node-loss-detection](node-loss-detection.md) | How a device learns that its node is lost |
| | [takeover](takeover.md) | A takeover that costs what changed |
| | [locally-dropped-packets](locally-dropped-packets.md) | The budget did not see the packets that its own host dropped |
| | [stalled-uplink](stalled-uplink.md) | Key requests hid a stalled uplink |
| | [forwarding-under-a-backlog](forwarding-under-a-backlog.md) | A backlog that asked for its own growth |
| | [large-server-without-a-leader](large-server-without-a-leader.md) | Work that grew when a large server had no leader |
| | [remaining-answers](remaining-answers.md) | Small fixes of wrong answers |
| | [returned-record-dates](returned-record-dates.md) | A returned record precedes the start that lost it |
| Interfaces | [device-connections](device-connections.md) | The cost of an idle connection |
| | [edge](edge.md) | Outboxes that hold state, and resume by difference |
| | [device-sessions](device-sessions.md) | Round trips, silence and failover in the SDKs |
| | [browser-client](browser-client.md) | The TypeScript SDK and the pages |
| | [browser-join](browser-join.md) | Joining a large call from a browser |
| | [webrtc-transform](webrtc-transform.md) | Encrypting WebRTC media |
| | [pages](pages.md) | The pages, as new users try them |
| | [tokens](tokens.md), [directory-exchange](directory-exchange.md) | Who a user is, and who a server is |
| | [local-federations](local-federations.md) | The demo's and the tests' server processes |
| | [account-owners](account-owners.md) | An account belongs to its issuer |
| | [held-additions](held-additions.md) | A late frame's additions wait, and nothing else does |
| | [pages-in-outages](pages-in-outages.md) | What the pages show in an outage |
| | [pending-writes](pending-writes.md) | Pages list their unanswered writes instead of passing a client ID on |
| | [sdk-faults](sdk-faults.md) | Each fault of one SDK, looked for in the other |
| | [site-faults](site-faults.md) | Logs, DNS, files and local commands at a real site |
| | [device-nodes](device-nodes.md) | Nodes that only serve devices, and the leader's share |
| | [lobby](lobby.md) | A lobby that knows its room |
| | [event-index](event-index.md) | The order of WatchEvents |
| | [sfu-gateway](sfu-gateway.md) | Tickets, and a gateway that evicts only on evidence |
| | [support](support.md) | Seeing why a call fails, and the operator's removals |
| | [town-hall-page](town-hall-page.md) | The call page for a town hall |
| Speed | [baseline](baseline.md) | The commit that speed work is compared with |
| | [earlier-measurements](earlier-measurements.md) | Figures of version 0.1 and before |
| | [cost-of-the-fixes](cost-of-the-fixes.md) | The correctness fixes against release 0.2 |
| | [runs-of-the-fixes](runs-of-the-fixes.md) | Scenarios and seeds on the fixed code |
| | [server-speed](server-speed.md) | Queues, timers and wake-ups in the server |
| | [thread-wake-ups](thread-wake-ups.md) | Threads that follow the load, and cheaper messages |
| | [idle-connections](idle-connections.md) | A few workers read all idle connections |
| | [hand-written-code](hand-written-code.md) | Which fast paths save 3% |
| | [join-latency](join-latency.md) | Windows, fsyncs and rounds on the path of a join |
| | [generator-speed](generator-speed.md), [load-generator](load-generator.md) | The SDK's cost, and the generator's layout |
| | [cold-join](cold-join.md) | The round trips of a cold join |
| | [delivery-cost](delivery-cost.md) | The server's cost for each delivered key |
| | [device-memory](device-memory.md) | Resident memory and keep-alives for each device |
| | [join-rate](join-rate.md) | Signing and reading beside the event loop |
| | [packet-budget-causes](packet-budget-causes.md) | The packet budget throttled for causes that it cannot relieve |
| | [runs-on-many-machines](runs-on-many-machines.md) | Runs of the large server and large calls on many machines |
| Checking | [checker](checker.md) | Promises judged from what clients observe |
| | [simulation](simulation.md) | The real server on virtual time |
| | [protocol-model](protocol-model.md) | Leases and key validity in Spin |
| | [mutation-checks](mutation-checks.md) | Rules broken on purpose |
| | [stream-reuse](stream-reuse.md), [graph-bounds](graph-bounds.md), [awaited-events](awaited-events.md) | Stream digests, and the bounds on one server's streams, heads and control events |
| | [security-review](security-review.md), [promise-audit](promise-audit.md) | Reviews by models that wrote none of the code |
| | [limit-review](limit-review.md) | Review of the limits |
| | [takeover-review](takeover-review.md) | Review of the takeover and of nodes that only serve devices |
| | [upgrade-rehearsal](upgrade-rehearsal.md) | The upgrade from release 0.3 on real processes |
| | [deleted-code](deleted-code.md) | Deleted and shared code |
| | [independent-check](independent-check.md) | The independent check |
| | [seed-campaign](seed-campaign.md) | New seeds of every simulation schedule |
| | [key-review](key-review.md) | Review of buckets, unmuting, summaries and lobbies |
| | [review-of-room-version-4](review-of-room-version-4.md) | Review of room version 4, attendees and key retirement |
| | [speed-and-sfu-review](speed-and-sfu-review.md) | Review of the speed work, the SFU gateway and sealed messages |
| | [town-hall-review](town-hall-review.md) | A review of the stage, guests and transfers |
| | [town-hall-trial](town-hall-trial.md) | A town hall from the manual alone |

## Bugs

One file for each bug: who found it, how it showed, its cause, its fix and its test.

- [An unban that the CLI gave up undid the ban of its next run](abandoned-command-undoes-the-next.md)
- [The API's documentation promised an order of writes across servers](abandoned-write-on-another-server.md)
- [An abandoned write was admitted first and executed last](abandoned-write-races-at-the-heal.md)
- [A banned member was decrypted for 10 s after a snapshot](absent-member-keys.md)
- [A restart after `accept-loss` waited for the same mirror again](accepted-loss-forgotten.md)
- [An account's dead connections blocked the keys of its healthy device](account-frame-memory-blocks-keepalives.md)
- [A restart during an interrupted fetch made a new invite ineffective](adopted-marker-refuses-a-new-invite.md)
- [Refusals told any member who had attended](api-attendance-leak.md)
- [A ban missed a user whose claim looks like an escape sequence](api-ban-misses-unescaped-id.md)
- [A server that entered a room admitted joins to a full call](api-call-size-exceeded-on-entry.md)
- [A device's dead connection blocked its resume](api-connection-limit-ends-membership.md)
- [A room's creator could use up the reserve for leaves](api-creator-quota-blocks-leave.md)
- [A critical alert fired for a healthy peer](api-false-renewal-alert.md)
- [A history just after an entry omitted stays](api-history-after-entry.md)
- [A misspelt JSON field was ignored](api-json-typo-applied.md)
- [A restart during an outage of the OIDC provider ended its users' calls](api-known-K22.md)
- [nginx refused a token of over 8 KiB](api-nginx-large-token.md)
- [A server without TLS accepted no gRPC](api-no-grpc-without-tls.md)
- [One account took a server to 670 MiB](api-one-account-exhausts-memory.md)
- [A request was refused with 403, and applied](api-refused-but-applied.md)
- [Small wrong answers of the API and the commands](api-small-wrong-answers.md)
- [An arrival kept the time of a clock that had been corrected](arrival-keeps-a-corrected-clock.md)
- [Attendance exports listed a user who never joined](attendance-of-a-cancelled-join.md)
- [In Firefox, a tab that left the page and went back forgot its write epoch](back-button-forgets-write-epoch.md)
- [The test of a throttled tab failed now and then](background-tab-test.md)
- [A backup from a healthy server failed after its own process was paused](backup-fails-after-its-own-pause.md)
- [A backup waited for ever for a node that hung during the download](backup-hangs-on-a-silent-node.md)
- [`backup` and `restore` exited 0 with a damaged table or log](backup-of-a-damaged-database.md)
- [A server with an unconfirmed entry did not learn of its user's ban](banned-entrant-splits-a-room.md)
- [A concurrently banned moderator's promotion stays](banned-moderators-promotion-stays.md)
- [A banned server fetched stays that began after its ban](banned-server-fetches-later-stays.md)
- [After the return of a bare majority, one silent device muted its call for too long](bare-majority-holds-its-calls.md)
- [After the return of a bare majority, devices listed a silent member for too long](bare-majority-keeps-a-silent-device.md)
- [One entry into a room with a long history stopped every other call on the link](bootstrap-blocks-events-lane.md)
- [A bootstrap never left a source that had died](bootstrap-stuck-on-dead-source.md)
- [A browser executed one write twice](browser-executes-a-write-twice.md)
- [After its server's power loss, a browser reconnected too late](browser-misses-grace-after-power-loss.md)
- [A page from the back-forward cache forgets a later page's write epoch](cached-page-forgets-write-epoch.md)
- [After a short pause, `EndCall` never returned](call-end-hangs-after-a-pause.md)
- [After a failover or a short pause, the end of a call missed an earlier joiner](call-end-misses-a-join-of-an-outage.md)
- [What the checker excused, and what the schedules never drew](checker-excuses.md)
- [Members from a checkpoint could not be passed on](checkpoint-entries-not-forwarded.md)
- [A checkpoint without its history split two rosters, and made one flap](checkpoint-leave-splits-rosters.md)
- [Chromium redialled too rarely when refusals followed a power loss](chromium-redials-rarely-after-refusals.md)
- [Every command failed while the first node of `--server` was cut off](cli-stays-on-isolated-node.md)
- [Two steps of a device's clock ended its reload as `REPLACED`](clock-steps-refuse-a-reload.md)
- [Wall clocks decided which stays a former server could read](clocks-bound-a-former-servers-reads.md)
- [A closing error made a paused device add a member that had left](closing-error-releases-an-addition.md)
- [`rollcall cluster` could pick a port that browsers refuse](cluster-picks-a-blocked-port.md)
- [Each interrupted compaction left a partial copy of the log](compaction-retry.md)
- [`roster --compare` failed for good after a revocation](comparison-awaits-a-revoked-server.md)
- [The later of two concurrent removals forbade no rejoin](concurrent-removals-spare-a-rejoin.md)
- [Conflicting settings in two letter cases passed `config check`](config-letter-case.md)
- [Copies of all nodes served without their mirrors](copied-nodes-serve-without-mirrors.md)
- [A duplicated tab's delayed join undid the end of the call](copied-tab-joins-an-ended-call.md)
- [Copied nodes confirmed a leader that they had deposed](copies-confirm-a-paused-leader.md)
- [Copied nodes elected a stale original, which served without its mirrors](copies-elect-a-stale-original.md)
- [Two copies of a server of several nodes both kept serving](copy-of-several-nodes.md)
- [An acknowledged ban or demotion was dropped because somebody else joined](core-ban-dropped-by-join.md)
- [`CompareRosters` called healthy servers silent](core-compare-idle-room.md)
- [An invite could not be declined](core-decline-invite.md)
- [A lost join split an empty room](core-empty-room-lost-join.md)
- [A room that everyone had left split in two](core-empty-room-split.md)
- [`EndCall` just after an entry ended only some memberships](core-end-call-after-entry.md)
- [A ban in an idle room never reached the banned user's server](core-idle-ban-not-sent.md)
- [An acknowledged lock or end of a call lost to the event that it replaced](core-lock-reverted.md)
- [A removed server never learnt of its removal from a third server](core-removed-server-not-told.md)
- [Pinning a present member's correct key lost frames](correct-pin.md)
- [After a restore, a current peer counted as release 0.2](current-peer-counts-as-release-0.2.md)
- [A delayed first join undid a kick, and restarted an ended call](delayed-first-join.md)
- [A device added a departed member from a delayed frame](delayed-frame-adds-departed-member.md)
- [A delayed join undid the hang-up of a later one](delayed-join-undoes-a-later-hang-up.md)
- [A reload's delayed rejoin undid another tab's join and hang-up](delayed-reload-undoes-a-hang-up.md)
- [`node detach` dropped writes from after the node's stop](detach-after-a-mirror-outage.md)
- [`node detach` applies a ban that was never committed](detach-applies-an-uncommitted-ban.md)
- [`node detach` deleted a peer's mirrored write](detach-drops-a-peers-mirrored-write.md)
- [Detaching a former leader lost an unmirrored write](detach-of-a-former-leader.md)
- [After an earlier rollback, `node detach` discarded an acknowledged write](detach-refutes-by-an-older-branch.md)
- [After `node detach`, the server served without its mirrors](detach-skips-mirror-wait.md)
- [`node detach` trusted the shutdown of a node that had started again](detach-trusts-a-stale-shutdown.md)
- [A burst of device removals timed out in a room of version 2](device-removals-stall-the-server.md)
- [A directory from `directory_file` got no copy](directory-from-file-has-no-copy.md)
- [A refused directory closed the link to the peer that ran it](directory-omission-flaps-links.md)
- [A later directory that omitted a revocation was installed](directory-omits-a-revocation.md)
- [A distant browser lost its membership in a restart](distant-browser.md)
- [A distant device lost its membership beside a server of release 0.1](distant-device-beside-an-old-peer.md)
- [Firefox with a long round trip left a hung node too late](distant-firefox-fails-over-late.md)
- [`doctor` failed for a healthy peer with one node down](doctor-dials-one-node.md)
- [A kicked moderator's acts outlived its revoked return](dropped-join-keeps-moderation.md)
- [An earlier leave of the room refused the rejoin of a lost membership](earlier-leave-refuses-a-rejoin.md)
- [An end of the call from before a user's first join ended his rejoin](earlier-removal-ends-a-rejoin.md)
- [A server that had left a room never answered one whose first join it found revoked](emptied-room-tells-no-revoked-joiner.md)
- [A copied node counted an empty node as an original](empty-node-confirms-a-deposed-leader.md)
- [A server with new mirrors served an empty database](empty-restore.md)
- [A receiver gets an erased key 11 s after the start of its sender's server](erased-key-after-a-held-resume.md)
- [An erasure deleted the user's later stays](erasure-clock.md)
- [Further erasures kept a server from confirming any](erasure-confirmation-starves.md)
- [An erasure was confirmed while a late mirror still held the stay](erasure-confirmed-before-a-late-replay.md)
- [An erasure was confirmed while a follower's files had the stays](erasure-confirmed-before-follower-purge.md)
- [An erasure was confirmed while a mirror's files had the old log](erasure-confirmed-before-mirror-purge.md)
- [An erasure was confirmed while a rolled-back node was rejoining](erasure-confirmed-while-node-rejoins.md)
- [An erasure kept the join time of an expired stay](erasure-keeps-an-expired-join-time.md)
- [An erasure kept the arrival times of a stay](erasure-keeps-arrival-times.md)
- [An erasure never reached a server that was added later](erasure-new-server.md)
- [A stay that shares its sequence numbers could not be erased alone](erasure-of-a-forked-stay.md)
- [A node kept erased data in its Raft log](erasure-raft-log.md)
- [After a mirror was revoked, every erasure failed until a restart](erasure-revoked-mirror.md)
- [A restore under an old release undid an erasure](erasure-rollback.md)
- [After a restore, a device was told that its user had been removed from the room](expiry-before-a-restored-join.md)
- [An export omitted the stays that a peer of release 0.2 refused](export-omits-what-an-old-peer-refuses.md)
- [A server outside a room exports a stay without its end](export-outside-a-room.md)
- [An exported key outlived a leave by over 15 s](exported-key-validity.md)
- [Each failed attempt to open the store left a file](failed-open-leaks-files.md)
- [A failed unban ran at the heal, and undid a later ban](failed-write-runs-at-the-heal.md)
- [Failing commands kept a concurrent ban from executing](failing-commands-starve-a-ban.md)
- [A new leader dropped members that only partial renewals covered](failover-drops-partially-renewed-member.md)
- [After a failover, a ban that was already lifted ended a join](failover-join-precedes-a-lifted-ban.md)
- [A failover restarted a join's wait for a mirror](failover-restarts-the-mirror-wait.md)
- [A series of failovers starved joins while a peer was down](failover-series-starves-joins.md)
- [A series of failovers kept silent devices](failover-series.md)
- [Failovers postpone a join's receipt while no mirror is reachable](failovers-postpone-a-receipt.md)
- [A false rejoin skipped the token's expiry](false-rejoin-skips-token-expiry.md)
- [A short outage let a reset clock of release 0.2 delete a new stay](fetched-stay-predates-the-last-exchange.md)
- [`backup` saved the empty database of a server that had not recovered](field-backup-of-unrecovered-server.md)
- [The call page's redials of a dead forwarder blocked its resume](firefox-forwarder-dial-blocks-resume.md)
- [Firefox over HTTP/1.1 waited for a hung dial beyond the grace period](firefox-waits-for-a-hung-dial.md)
- [A joiner's first retry hint took 13 s (K28)](first-retry-hint-is-late.md)
- [A flood of joiners mutes the members](flood-of-joiners.md)
- [A former server's first decline was refused in a room of version 2](former-server-cannot-decline.md)
- [A former server's history stayed unavailable after an interrupted fetch](former-server-history-after-interrupted-fetch.md)
- [A former server read an update from after its exit](former-server-reads-a-later-update.md)
- [One stay that was dated ahead kept later ones beyond the period](future-dated-stay-blocks-retention.md)
- [One future-dated stay hid the later ones from a restored server](future-dated-stay-truncates-a-restore.md)
- [The Go example of the manual never hung up](gosdk-example-never-leaves.md)
- [A join with the wrong user ID failed, and left a member](gosdk-failed-join-leaves-member.md)
- [`rollcall join` stalled for 1 s for each active sender](gosdk-join-command-stalls.md)
- [`rollcall join` omitted the leaves during its own rejoin](gosdk-join-misses-leaves.md)
- [The Go SDK did not tell a media engine that its membership had ended](gosdk-no-key-event-at-the-end.md)
- [A slow token function or DNS lookup kept a Go device on a hung node for 15 s](gosdk-redial-counts-token-and-lookup.md)
- [The SDKs dialled a hung node again](gosdk-redial-paused-node.md)
- [Overlapping requests kept the Go SDK on a cut-off node](gosdk-services-stay-on-busy-connection.md)
- [Behind a load balancer, a Go watch needed 18 s to leave a hung node](gosdk-watch-waits-for-a-handshake.md)
- [gRPC and gRPC-Web ignored a write's epoch](grpc-ignores-write-epoch.md)
- [The write epoch's metadata failed the CORS preflight](grpc-web-epoch-fails-cors.md)
- [A heal of a room of version 2 dropped earlier joins and bans](heal-of-a-version-2-room.md)
- [A heal spared a delayed first join after a second end, or a restart](heal-spares-a-delayed-join.md)
- [A history stayed unavailable after an interrupted first entry, and then was cut short](history-after-an-interrupted-entry.md)
- [Alerts of a tester's history checker](history-checker-alerts.md)
- [`WatchRosters` reported live members as removed](history-false-leave-in-watch.md)
- [A listener that became a sender encrypted before anyone had its key](history-first-frames-after-update.md)
- [A restored server never fetched the events of idle rooms](history-idle-rooms-not-restored.md)
- [A lock, an unlock or the end of a call was undone in a busy room](history-setting-reverted.md)
- [What a hostile server can still do to a room](hostile-servers.md)
- [A restart after a hung disk lost the bans of idle rooms](hung-disk-idle-room-never-synced.md)
- [Members never returned after their server's disk had hung](hung-disk-members-never-return.md)
- [Concurrent identity fetches muted a sender](identity-requests.md)
- [A response that a failover interrupted was not `UNAVAILABLE`](interrupted-response-is-not-unavailable.md)
- [A mirror closed a link with "segment has no header"](inventory-names-a-deleted-segment.md)
- [`rollcall join` did not hang up when its output was closed](join-dies-on-a-closed-pipe.md)
- [A device's earlier join replaced its later one](join-order-after-restart.md)
- [`rollcall join` printed an ID for a sender who had left](join-prints-an-id-for-a-departed-sender.md)
- [A joiner of a paused server took its two pending dials for an overload](joiner-backs-off-after-a-pause.md)
- [A joiner waited for a minute after an overload (K28)](joiner-waits-after-an-overload.md)
- [A member within the key rate limit muted another sender](key-flood.md)
- [A kick and its target's join in one batch ended no membership](kick-and-join-in-one-batch.md)
- [A kick that is revoked during a catch-up hides nobody for good](kick-revoked-during-a-catch-up.md)
- [A kick undoes its target's earlier invite in a fork](kick-undoes-an-earlier-invite.md)
- [A leader loss delayed a distant peer's join beyond 5 s](known-K29.md)
- [A heal dropped earlier joins and bans](known-K5.md)
- [Whoever knew a program's client ID could block its writes](known-client-id-blocks-writes.md)
- [Two expected-failure tests could bind the same socket](known-issue-tests-share-a-socket.md)
- [A follower without the first room of version 3 elected a node of release 0.2](lagging-follower-elects-an-old-node.md)
- [A compaction deleted the only current copy of the log](last-copy-released.md)
- [Times that a node loss can still miss](late-after-a-node-loss.md)
- [A late, empty history page left a returning server without a peer's call events](late-empty-page-cancels-offers.md)
- [Two attempts at late keys and late joiners](late-keys-and-joiners.md)
- [A rejoin survived a kick that a peer returned late](late-kick-spares-a-rejoin.md)
- [A late node in a nearby term dropped its writes without a replay](late-node-in-a-nearby-term.md)
- [A node that returned late discarded an acknowledged write](late-node-records.md)
- [A late node sent its segments in random order](late-node-replays-segments-out-of-order.md)
- [A late node sent its last records first, and the leader dropped them](late-node-sends-records-out-of-order.md)
- [A late node that crashed again lost its writes](late-node-that-crashes-again.md)
- [A late node with a higher term stopped the server for good](late-node-with-a-higher-term.md)
- [A late repetition refused the rejoin of a later membership](late-repeated-end-refuses-a-rejoin.md)
- [A late replay enforced bans and unbans that the same log reversed](late-replay-enforces-superseded-bans.md)
- [A late replay enforced access rules that the same log superseded](late-replay-enforces-superseded-rules.md)
- [A late replay gave an erased user a new stay](late-replay-of-an-erased-join.md)
- [A late replay undid a suspension if the lost rule's clock was ahead](late-replay-undoes-a-suspension.md)
- [The last joiners of a burst had no answer after 10 s](late-retry-hint-after-a-burst.md)
- [A server that learned of its rollback late ended the lease of an offline device](late-rollback-ended-a-lease.md)
- [A server that entered a room after a ban did not pass it on](later-entrant-tells-no-banned-server.md)
- [An online device got `LEASE_EXPIRED`](lease-expired-for-an-online-device.md)
- [An account's `Leave` messages had no rate limit](leave-flood.md)
- [A leave behind a join got a final refusal](leave-refused-behind-a-join.md)
- [A server lists a departed member until a device reports its lost leave](leaver-listed-before-a-report.md)
- [A leftover checkpoint kept a server with a full disk down](leftover-checkpoints-need-space.md)
- [A device that a lifted ban had removed was told of a kick](lifted-ban-reported-as-a-kick.md)
- [A lobby could join a call after its token had expired](lobby-joins-after-token-expiry.md)
- [Servers fell behind in a busy room with a long history](long-history-delays-agreement.md)
- [A long history delayed a failover and muted the call](long-history-mutes-failover.md)
- [A ban was lost if one cut spanned its sender's promotion and demotion](lost-ban-of-a-temporary-moderator.md)
- [A late replay lost the request for a compaction](lost-compaction-request.md)
- [After the loss of a join, its rejoin was wrongly admitted or refused](lost-join-misorders-a-rejoin.md)
- [A lost kick was not repeated if an invite had followed it](lost-kick-not-repeated-before-invite.md)
- [A server that had lost a peer's leave listed the member again](lost-leave-of-a-peer.md)
- [An update that returned after a disk loss undid a later one](lost-update-undoes-a-later-one.md)
- [The counter of marked connections included those without a mark](marked-connections-metric.md)
- [A member's dialog showed the values from its first appearance](member-dialog-shows-old-values.md)
- [Two lost memberships, and one return, that stay](memberships-that-cannot-be-kept.md)
- [A node that missed a suspension let an expired token rejoin](missed-denial-keeps-a-rejoin.md)
- [A watch missed the leave of an absent member](missed-leave-of-an-absent-member.md)
- [A move of a server ended its memberships](move-ends-memberships.md)
- [Two servers that were moved together waited for each other](moved-mirrors-wait-for-each-other.md)
- [A token under a new OIDC key was refused for good during a fetch](new-oidc-key-refused-during-a-fetch.md)
- [Silent connections kept a server's nodes from connecting (K20)](node-handshake-slots.md)
- [Three nodes accepted three times an account's connections](nodes-connection-limit-per-node.md)
- [A deposed leader gave final refusals from old state](nodes-deposed-leader-refusals.md)
- [A dead node had a false lag](nodes-false-lag-of-a-dead-node.md)
- [A follower that could not catch up blocked every purge](nodes-follower-blocks-purge.md)
- [A follower said "retry" to a request that could never pass](nodes-follower-forwarding-503.md)
- [The Go SDK's requests never left a node that answers 503](nodes-go-services-no-failover.md)
- [A leader whose fsync hung stayed ready and kept its devices](nodes-leader-disk-stall.md)
- [A hung read on the leader stopped the whole server](nodes-leader-read-stall.md)
- [Leads about servers of several nodes](nodes-leads.md)
- [A node that missed a key rotation was ready, and cut the server off when elected](nodes-node-without-current-key.md)
- [A replaced machine that returned took the vote from its successor](nodes-old-machine-same-address.md)
- [A node without a majority acknowledged `directory publish`](nodes-publish-on-minority-node.md)
- [After two machines were replaced, a brief disk error removed the third node for good](nodes-removed-addresses-block-rejoin.md)
- [A recovered server fetched only 256 streams of a room](offer-limit-leaves-history-missing.md)
- [The old copy of a moved server removed live members](old-copy-events.md)
- [A restart repeated an old kick, and ejected a member who had been invited back](old-kick-repeated-after-invite.md)
- [A node of release 0.2 joined a server with rooms of version 3](old-node-joins-upgraded-server.md)
- [A TypeScript joiner fetched a large roster twice from release 0.2](old-node-roster-is-fetched-twice.md)
- [An erasure during a rollback left the user's join times](old-release-leaves-join-times.md)
- [One stall on a slow link adds a member that has left](one-stall-on-a-slow-link-adds-a-leaver.md)
- [After `replace-authority`, a server that the thief had added broke rooms and links](operator-replace-authority.md)
- [After `restore`, exports omitted peers' stays](operator-restore-idle-room.md)
- [Recovery from a lost disk loaded every room, and their summaries closed the link](operator-restore-loads-all-rooms.md)
- [A late node's records could keep erased stays on disk](orphaned-records-keep-erased-stays.md)
- [The removal of another device ends a rejoin after a disk loss](other-device-removal-ends-a-restored-rejoin.md)
- [An outage after a crash loop hid live members](outage-after-a-crash-loop.md)
- [A sender's return reset its replay windows](outage-resets-replay-windows.md)
- [A returning server never accepted a newcomer's events](outsider-quota-splits-room.md)
- [A record of over 15 MiB stopped mirroring](oversized-log-record.md)
- [Cancel did not cancel a confirmed ban](page-cancel-after-confirmation.md)
- [Texts of the call page were untrue](page-false-texts.md)
- [The federation view showed missing knowledge as fact](page-federation-view-false-state.md)
- [The call page hung up when its tab opened a download](page-hangs-up-without-unloading.md)
- [Pasted text was cut, and a second Send was ignored](page-input-dropped.md)
- [An invitation that could admit nobody was accepted](page-invite-admits-nobody.md)
- [A message before a hang-up was dropped](page-last-message-dropped.md)
- [A page that was open when its server got more nodes could not reach them](page-loaded-before-growth.md)
- [After a reload, a page's abandoned request undid a later lock](page-reload-forgets-write-epoch.md)
- [A reload undid a removal, and a second reload left the call](page-reload-undoes-removal.md)
- [The call page's requests stayed on a dead node](page-requests-stay-on-dead-node.md)
- [The roster could not be reached in a short window](page-roster-unreachable.md)
- [The call page showed a replayed message after a hang-up](page-shows-a-replayed-message.md)
- [A page token restarted a listing silently](page-token-restarts-a-listing.md)
- [A member read hidden events from page tokens](page-token-reveals-hidden-events.md)
- [Withdraw ejected a participant](page-withdraw-ejects-participant.md)
- [A script's commands kept a concurrent ban from executing](parallel-commands-starve-a-ban.md)
- [An interrupted fetch admitted another server's banned user](partial-fetch-admits-a-banned-guest.md)
- [GetRoster omitted live members after a restart](partial-roster-reads.md)
- [After a pause, a new stream adds the leavers of a starting peer](pause-ends-before-a-peer-recovers.md)
- [After a server's pause, devices and streams added members that had left](paused-write-adds-a-leaver.md)
- [A peerless server's arrival time lacks its downtime](peerless-arrival-lacks-the-downtime.md)
- [Nodes that were once stopped as a duplicate never served again](permanent-duplicate-proof.md)
- [The Go SDK aborts a slow upload behind nginx](ping-aborts-an-upload-behind-nginx.md)
- [A WebRTC receiver never decrypted a pinned sender](pinned-sender-keys.md)
- [A follower preloaded a room that its store no longer listed](preload-after-import.md)
- [The Go SDK aborted a response that was still arriving](probe-aborts-a-slow-download.md)
- [The SDKs aborted a request that was still being sent](probe-aborts-a-slow-upload.md)
- [A probe failed for a healthy peer with one node down](probe-dials-one-node.md)
- [One device's health checks kept every silent device after a restart](probe-keeps-other-silent-devices.md)
- [A concurrent promotion undoes a ban from before the fork](promotion-undoes-an-old-ban.md)
- [`directory publish` on a stopped duplicate had no effect](publish-on-a-stopped-duplicate.md)
- [Another server's erasure filled a nearly full disk](purge-fills-the-disk.md)
- [A purge left deleted join times in the tables of a large store](purge-skips-rows-of-a-stay.md)
- [A purge waited 10 minutes for space that was already free](purge-waits-despite-free-space.md)
- [The race detector crashed in tests on virtual time](race-detector-crashes.md)
- [After a reset, a Go device waited 11 s for two hung nodes](redial-waits-for-two-hung-nodes.md)
- [Expired stays returned after a disk loss until the next sweep](refetched-stays-outlast-retention.md)
- [A restore and its keys queued behind a refill](refill-delays-restore.md)
- [Connections above an account's limit keep a silent device after a restart](refused-lobby-keeps-a-silent-device.md)
- [A suspended user's refused write ran after a restart](refused-write-runs-after-a-restart.md)
- [A rejoin undid the end of a call after its Expiry was lost](rejoin-after-a-lost-expiry.md)
- [An expired device rejoins after a suspension that was lifted](rejoin-after-a-reinstatement.md)
- [A TypeScript device with several URLs could not rejoin at its account's limit of connections](rejoin-at-the-connection-limit.md)
- [One invariant for automatic rejoins](rejoin-invariant.md)
- [A receiver's rejoin reset its replay windows](rejoin-resets-replay-windows.md)
- [An automatic rejoin undid the end of a call, or a removal](rejoin-undoes-removal.md)
- [The release of a full copy overtook its refused pushes](release-overtakes-push.md)
- [A reload during a reload's join lost a removal](reload-chain-loses-removal.md)
- [A reload restarted a call that was ended during it](reload-restarts-ended-call.md)
- [A device whose lease had fired could not be removed](removal-misses-an-expired-device.md)
- [`RemoveFromCall` accepted a user who had left the room](removal-of-a-departed-user.md)
- [A removal after a revoked one missed an expired device](removal-reuses-a-revoked-marker.md)
- [An acknowledged level lost to a concurrent promotion if it equalled the local value](repeated-demotion-loses.md)
- [The repetition of an end of a call ended later rejoins](repeated-end-call-ejects-a-rejoin.md)
- [The repetition of an end of a call refused a later join](repeated-end-call-refuses-a-pending-join.md)
- [A repeated room join forbade a device's automatic rejoin](repeated-join-refuses-rejoin.md)
- [A repeated kick undoes a later join on a server of release 0.2](repeated-kick-undoes-a-join-on-release-0.2.md)
- [Repeated short pauses of leaders delayed joins and keys](repeated-leader-pauses.md)
- [Servers repeated revoked events, and forgot to repeat a lock](repetition-from-transient-state.md)
- [A repetition overrode a later acknowledged decision](repetition-overrides-later-decision.md)
- [Two servers' repetitions undid each other without end](repetitions-undo-each-other.md)
- [A delayed join undid a ban that arrived together with its unban](replaced-kick-admits-delayed-join.md)
- [A token under a replaced key still joined calls](replaced-token-key-joins.md)
- [A late mirror's records were never replayed after a compaction](replay-livelock.md)
- [A resume mark can be replayed (K20)](replayed-resume-mark.md)
- [A restarted server made a sender switch to a key that a resuming device lacked](report-before-the-rosters.md)
- [A lost removal that a device reported was undone by the automatic rejoin](reported-removal-undone-by-a-rejoin.md)
- [A browser's resent write raised no epoch if it got status 429](resent-write-raises-no-epoch.md)
- [A fork undoes the ban of a moderator who then resigned](resignation-undoes-a-ban.md)
- [A restart ended the search for servers that had entered a room meanwhile](restart-forgets-an-unconfirmed-entry.md)
- [A restart with a wrong clock misdated an earlier removal](restart-misdates-an-earlier-removal.md)
- [A restore went back to an old directory](restore-drops-directory.md)
- [A restored server exported an erased user's stays](restore-exports-erased-stays.md)
- [A restore forgot a revocation that a later directory omits](restore-forgets-a-retained-revocation.md)
- [A restore kept an erased stay's join time](restore-keeps-an-erased-join-time.md)
- [A restored server never got the stays of a room that it had left](restore-omits-stays-of-left-rooms.md)
- [A restore applied an old kick again](restore-reapplied-an-old-kick.md)
- [A restore waited for a linked mirror whose copy predated the key](restore-with-an-unreadable-mirror.md)
- [A restored peer withheld stays that a former server had read](restored-peer-withholds-earlier-stays.md)
- [A pipelined `is_resume` skipped the connection count of the other nodes](resume-skips-connection-count.md)
- [A clock that was ahead made retention delete stays early](retention-clock.md)
- [Stays of a server whose clock was behind were deleted early](retention-origin-clock.md)
- [A stolen key signs room events after its rotation](retired-key-signs-events.md)
- [A server that returned to a room during its user's ban was never told](returning-server-not-told-of-a-ban.md)
- [A lock that was already reversed ended a joiner's membership during a heal](reversed-lock-ejects-during-heal.md)
- [A part of a fetched backlog admitted a banned user](reversed-unban-admits-during-a-fetch.md)
- [A user whose ban awaited its repetition was served as a member](reverted-ban-target-moderates.md)
- [A lock had no effect during a join storm, or while its server was down](reverted-lock-admits-users.md)
- [An unban that a merge had undone was not repeated](reverted-unban-is-not-repeated.md)
- [A lock dropped an invited user's join, and two promotions a valid ban](revocation-ignores-concurrent-grants.md)
- [A revoked end of a call ended later rejoins](revoked-call-end-ends-rejoins.md)
- [A server whose first join arrived already revoked was never told](revoked-first-join-not-told.md)
- [Rosters differed for 30 s after a revocation and a restart](revoked-members-after-restart.md)
- [`EndCall` counted the expired members of a revoked server](revoked-members-counted.md)
- [A rolled-back server missed a distant mirror whose first node was dead](rollback-beside-a-dead-first-address.md)
- [A rolled-back server served while its mirrors were sending](rollback-during-a-slow-fetch.md)
- [A rollback to release 0.2 kept a stale read limit](rollback-keeps-a-stale-read-limit.md)
- [A node that returns after another's rollback replays a ban that was never committed](rollback-replays-an-uncommitted-ban.md)
- [A server went on serving after a peer had shown its rollback](rollback-shown-by-a-late-peer.md)
- [A room was upgraded while one of its servers was stopped for a rollback](rollback-splits-upgraded-room.md)
- [Servers without a link missed a peer's rollback to release 0.2](rollback-unseen-by-idle-peer.md)
- [A node that was rolled back to release 0.2 exited when it was elected](rolled-back-node-exits-when-elected.md)
- [A room whose last members were on a revoked server could not be entered](room-of-a-revoked-server.md)
- [A kicked membership returned briefly when its user joined again at once](room-rejoin-revives-a-kicked-membership.md)
- [A membership returned after its user had left the room and joined it again](room-rejoin-revives-a-membership.md)
- [Room version 3](room-version-3.md)
- [Smaller leads in the SDKs](sdk-leads.md)
- [Each SDK stayed on a hung node in a case that the other handled](sdks-differ-in-failover.md)
- [A second end of the call returned a member to a third server's roster](second-end-call-returns-a-member.md)
- [A second removal admitted a delayed first join](second-removal-admits-a-delayed-join.md)
- [A second removal undid that of another device](second-removal-readmits-device.md)
- [A series of pauses or restarts kept a silent device, and expired live ones](silent-device-in-a-fault-loop.md)
- [The simulation's disk faults missed recycled write-ahead logs](simulated-faults-missed-recycled-logs.md)
- [A slow disk that also held a mirror cost the call its frames](slow-disk-doubles-its-commits.md)
- [A slow disk left a sender waiting for a confirmation that nobody pushed](slow-disk-withholds-a-confirmation.md)
- [A join from a slow lobby was refused as `REPLACED`](slow-lobby-join-is-replaced.md)
- [A rolled-back server served before its slow mirrors had answered](slow-mirrors-after-rollback.md)
- [A reloaded page did not say that a moderator had removed its user](slow-reload-hides-a-removal.md)
- [A slow replay enforced a lifted ban after a concurrent or remote join](slow-replay-enforces-a-lifted-ban.md)
- [A server that took resumes slowly evicted the devices that waited](slow-resumes.md)
- [An error document from the OIDC provider erased the cached keys](specs-jwks-error-drops-keys.md)
- [A failed read of the Raft log crashed the node](specs-raft-read-error-panic.md)
- [With fsyncs of over 2 s, no leader was ever elected](specs-slow-disk-no-election.md)
- [`WatchRosters` hung for ever on a silent node](specs-watch-stream-hangs.md)
- [Devices were sent the addition of a member that had left](stale-additions.md)
- [A corrected clock misordered a delayed join for 30 s](stale-clock-offset-misorders-a-join.md)
- [A server that had fetched an empty room without joining started a second call in it](stale-empty-copy-splits-room.md)
- [A restore ended with a mirror that was behind](stale-mirror-restore.md)
- [Devices kept a stale list of nodes](stale-node-urls.md)
- [A stalled backup kept erased names on the disk](stalled-backup-keeps-erased-names.md)
- [`status` passed on a server that lacked its current key](status-passes-without-the-current-key.md)
- [A stay without an end after retention](stay-without-an-end.md)
- [Restarts enlarged every summary until summaries filled a link](summaries-grow-with-restarts.md)
- [A suspended user still wrote events](suspended-user-wrote-leaves.md)
- [A suspended user's refused writes grew the mirror log](suspended-writes-grow-the-log.md)
- [Review of the tests that changed since version 0.2](test-review.md)
- [A thief's directory could block the new authority's edits](thief-blocks-directory-edits.md)
- [Two token refusals 20 s apart ended a call](token-refusals-across-an-outage.md)
- [In Node, a garbage collection disabled the timeout of `watchRosters`](ts-watch-hangs-after-gc.md)
- [Two nodes on different branches of the log gave a false reason for their wait](two-branches-without-a-majority.md)
- [After the removal of one of three nodes, neither other node could start](two-nodes-cannot-restart.md)
- [Two restarts made an earlier end of the call refuse a rejoin](two-restarts-revive-an-earlier-call-end.md)
- [A join that a crash left unanswered soon after a restore became a new membership](unanswered-join-after-a-restore.md)
- [A stay that no mirror had dated was deleted early or late](unconfirmed-dates-checked-at-arrival.md)
- [A rollback that no mirror could show revived a membership](undetected-rollback.md)
- [A device without a resume mark lost its membership in an overload](unmarked-device-in-overload.md)
- [Reconnections that no fault explains](unplanned-reconnections.md)
- [An offline device rejoins after a disk loss with a short outage](unproven-leases.md)
- [The server believed what a Join claimed](unverified-join-claims.md)
- [A device that was updated after its server's lock ended at the next start](update-after-a-lock-ends-at-a-restart.md)
- [An update failed for good during a removal that was then undone](update-fails-during-a-provisional-removal.md)
- [An upgrade ejected a device for a kick that preceded its join](upgrade-enforces-an-old-kick.md)
- [An upgrade made an earlier removal of a device refuse its rejoin](upgrade-revives-a-device-removal.md)
- [In a room of version 2, a lock was lost if its sender then left](version-2-lock-lost-after-leave.md)
- [A restarted server created rooms of version 2](version-2-room-after-a-restart.md)
- [A partly upgraded server entered a room of version 3, and its old nodes exited](version-3-room-stops-old-nodes.md)
- [In Chromium, video resumed 2.5 s late after its sender had been a listener](video-resumes-without-a-key-frame.md)
- [`WatchRosters` sent keep-alives while its disk hung](watch-hides-a-hung-disk.md)
- [The first `WatchRosters` response omitted remote members of a loading room](watch-omits-members-of-loading-room.md)
- [`WatchRosters` reported live members as expired, and a silent one as absent](watch-reports-expiries-and-absences.md)
- [Behind one DNS name, browsers never left a lost node](web-dns-name-no-failover.md)
- [The TypeScript SDK waited 15 s on a first dial](web-known-K32.md)
- [The page's policy blocked the probes of other nodes](web-known-page-csp-failover.md)
- [Browsers lost their memberships when their server returned to release 0.2](web-probe-fails-after-rollback.md)
- [Behind a load balancer, a browser's probes waited on a connection to the lost node](web-probe-reuses-hung-connection.md)
- [Behind a proxy, Firefox reconnected too late after a restart](web-proxy-502-delays-reconnect.md)
- [A browser with a long round trip cancelled each redial just before it opened](web-redial-cancels-slow-handshake.md)
- [A frame could decrypt once in the WebRTC worker and once in `call.decrypt`](web-separate-replay-windows.md)
- [The TypeScript SDK's requests and roster streams stayed on a silent node](web-services-stay-on-silent-node.md)
- [Behind a load balancer, API clients stayed on a cut-off node](web-services-stay-on-unready-node.md)
- [One slow snapshot disabled the TypeScript SDK's failover](web-slow-snapshot-delays-failover.md)
- [The WebRTC worker kept its keys after a hang-up and close](worker-keys-after-close.md)
- [An abandoned write undid a change under another token](write-epoch-misses-later-changes.md)
- [A clock error of 4 s let a delayed join undo the end of a call](wrong-clock-misorders-a-delayed-join.md)
