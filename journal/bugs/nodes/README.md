# Bugs: servers of several nodes

- [After a mistaken rotation, nodes refused the corrected directory](corrected-directory-is-refused.md)
- [After the return of a bare majority, one silent device muted its call for too long](bare-majority-holds-its-calls.md)
- [After the return of a bare majority, devices listed a silent member for too long](bare-majority-keeps-a-silent-device.md)
- [Copies of all nodes served without their mirrors](copied-nodes-serve-without-mirrors.md)
- [Copied nodes confirmed a leader that they had deposed](copies-confirm-a-paused-leader.md)
- [Copied nodes elected a stale original, which served without its mirrors](copies-elect-a-stale-original.md)
- [Two copies of a server of several nodes both kept serving](copy-of-several-nodes.md)
- [`node detach` dropped writes from after the node's stop](detach-after-a-mirror-outage.md)
- [`node detach` applies a ban that was never committed](detach-applies-an-uncommitted-ban.md)
- [`node detach` deleted a peer's mirrored write](detach-drops-a-peers-mirrored-write.md)
- [Detaching a former leader lost an unmirrored write](detach-of-a-former-leader.md)
- [After an earlier rollback, `node detach` discarded an acknowledged write](detach-refutes-by-an-older-branch.md)
- [After `node detach`, the server served without its mirrors](detach-skips-mirror-wait.md)
- [`node detach` trusted the shutdown of a node that had started again](detach-trusts-a-stale-shutdown.md)
- [A copied node counted an empty node as an original](empty-node-confirms-a-deposed-leader.md)
- [A new leader dropped members that only partial renewals covered](failover-drops-partially-renewed-member.md)
- [After a failover, a ban that was already lifted ended a join](failover-join-precedes-a-lifted-ban.md)
- [A failover restarted a join's wait for a mirror](failover-restarts-the-mirror-wait.md)
- [A series of failovers starved joins while a peer was down](failover-series-starves-joins.md)
- [A series of failovers kept silent devices](failover-series.md)
- [Failovers postpone a join's receipt while no mirror is reachable](failovers-postpone-a-receipt.md)
- [A leader loss delayed a distant peer's join beyond 5 s](known-K29.md)
- [A follower without the first room of version 3 elected a node of release 0.2](lagging-follower-elects-an-old-node.md)
- [Times that a node loss can still miss](late-after-a-node-loss.md)
- [A late node in a nearby term dropped its writes without a replay](late-node-in-a-nearby-term.md)
- [A node that returned late discarded an acknowledged write](late-node-records.md)
- [A late node sent its segments in random order](late-node-replays-segments-out-of-order.md)
- [A late node sent its last records first, and the leader dropped them](late-node-sends-records-out-of-order.md)
- [A late node that crashed again lost its writes](late-node-that-crashes-again.md)
- [A late node with a higher term stopped the server for good](late-node-with-a-higher-term.md)
- [A late replay enforced bans and unbans that the same log reversed](late-replay-enforces-superseded-bans.md)
- [A late replay enforced access rules that the same log superseded](late-replay-enforces-superseded-rules.md)
- [A late replay undid a suspension if the lost rule's clock was ahead](late-replay-undoes-a-suspension.md)
- [A link through a lost follower delayed a join beyond 5 s](link-through-a-lost-follower.md)
- [A long history delayed a failover and muted the call](long-history-mutes-failover.md)
- [Silent connections kept a server's nodes from connecting (K20)](node-handshake-slots.md)
- [A deposed leader gave final refusals from old state](nodes-deposed-leader-refusals.md)
- [A dead node had a false lag](nodes-false-lag-of-a-dead-node.md)
- [A follower said "retry" to a request that could never pass](nodes-follower-forwarding-503.md)
- [A leader whose fsync hung stayed ready and kept its devices](nodes-leader-disk-stall.md)
- [A hung read on the leader stopped the whole server](nodes-leader-read-stall.md)
- [Leads about servers of several nodes](nodes-leads.md)
- [A node that missed a key rotation was ready, and cut the server off when elected](nodes-node-without-current-key.md)
- [A replaced machine that returned took the vote from its successor](nodes-old-machine-same-address.md)
- [A node without a majority acknowledged `directory publish`](nodes-publish-on-minority-node.md)
- [After two machines were replaced, a brief disk error removed the third node for good](nodes-removed-addresses-block-rejoin.md)
- [Repeated short pauses of leaders delayed joins and keys](repeated-leader-pauses.md)
- [A late mirror's records were never replayed after a compaction](replay-livelock.md)
- [A node that was rolled back to release 0.2 exited when it was elected](rolled-back-node-exits-when-elected.md)
- [A slow replay enforced a lifted ban after a concurrent or remote join](slow-replay-enforces-a-lifted-ban.md)
- [A failed read of the Raft log crashed the node](specs-raft-read-error-panic.md)
- [With an fsync of 2 s, all calls were muted, and other servers removed the live members](slow-disks-mute-calls.md)
- [With fsyncs of over 2 s, no leader was ever elected](specs-slow-disk-no-election.md)
- [Two nodes on different branches of the log gave a false reason for their wait](two-branches-without-a-majority.md)
- [After the removal of one of three nodes, neither other node could start](two-nodes-cannot-restart.md)
- [One paused follower cost the leader gigabytes and its leadership](paused-follower-floods-the-leader.md)
- [A voter without space for a copy of the store looked healthy](node-without-space-for-a-copy-looks-healthy.md)
- [A starved node kept its leadership and its joiners](starved-node-keeps-its-work.md)
- [A slow node ended the memberships of devices that reached no other node](slow-node-ends-memberships.md)
- [Devices stayed on a slow node after the loss of another node](moves-repeat-a-lost-target.md)
- [`node remove` said that a stopped node was running](stopped-node-counts-as-running.md)
- [While nothing committed, the live devices of a restarted node were hidden as silent](restarted-node-hides-live-devices.md)
- [A silent device stayed listed during a long adoption](long-adoption-delays-a-lease.md)
- [A user exceeded `max_devices_per_user` while the user index was built](device-limit-during-a-migration.md)
- [A stream that began after a failover had the live members of connected servers as absent](stream-after-a-failover-lacks-members.md)
- [A failover disconnected a device that had moved](failover-disconnects-a-moved-device.md)
- [A wiped node drew a new ID whenever its leader was briefly silent](joining-node-redraws-its-id.md)
- [A stream that began during a peer's adoption had that peer's live members as absent](stream-during-a-peers-adoption.md)
- [A node that started empty during an outage of the OIDC provider accepted no device](replaced-node-lacks-oidc-keys.md)
- [A leader without an uplink kept leading, and its server could dial nobody](leader-without-uplink.md)
- [After a failover that followed a start, a stream had an unresumed member as absent](failover-after-a-start-omits-a-member.md)
- [Nodes without a leader starved each other with TLS handshakes](keep-alive-exchange-starves-nodes.md)
