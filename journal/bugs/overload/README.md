# Bugs: overload and admission

- [An account's dead connections blocked the keys of its healthy device](account-frame-memory-blocks-keepalives.md)
- [A server that was behind on a peer's events removed all that peer's live members](backlog-expires-live-members.md)
- [A banned device decrypted while its server was behind on the banning server](ban-behind-a-backlog.md)
- [After a deferred room's checkpoint, its history omitted stays without an error](deferred-checkpoint-hides-a-history-gap.md)
- [A burst of device removals timed out in a room of version 2](device-removals-stall-the-server.md)
- [A joiner's first retry hint took 13 s (K28)](first-retry-hint-is-late.md)
- [A flood of joiners mutes the members](flood-of-joiners.md)
- [Joins took a node's last connection, so a member that reconnected lost its membership](full-node-refuses-resumes.md)
- [A joiner of a paused server took its two pending dials for an overload](joiner-backs-off-after-a-pause.md)
- [A joiner waited for a minute after an overload (K28)](joiner-waits-after-an-overload.md)
- [A member within the key rate limit muted another sender](key-flood.md)
- [On a thin link, a large room's catch-up expired every live member of its server](large-turn-blocks-renewals.md)
- [The last joiners of a burst had no answer after 10 s](late-retry-hint-after-a-burst.md)
- [An account's `Leave` messages had no rate limit](leave-flood.md)
- [Three nodes accepted three times an account's connections](nodes-connection-limit-per-node.md)
- [An overloaded peer could delay other servers' joins without a bound](overloaded-peer-delays-joins.md)
- [One account used up the limits of devices and links](one-account-uses-a-shared-limit.md)
- [A TypeScript device with several URLs could not rejoin at its account's limit of connections](rejoin-at-the-connection-limit.md)
- [A resume mark can be replayed (K20)](replayed-resume-mark.md)
- [A pipelined `is_resume` skipped the connection count of the other nodes](resume-skips-connection-count.md)
- [A server that took resumes slowly evicted the devices that waited](slow-resumes.md)
- [A server panicked when it stopped during a storm of rejoins](stop-during-rejoins-panics.md)
- [A suspended user's refused writes grew the mirror log](suspended-writes-grow-the-log.md)
- [A device without a resume mark lost its membership in an overload](unmarked-device-in-overload.md)
- [Reconnections that no fault explains](unplanned-reconnections.md)
- [Keep-alives waited behind a storm of rejoins](keep-alives-behind-joins.md)
- [A member's lease fired while its resume waited behind joins](resume-behind-joins.md)
- [Renewals waited behind a server's own joins and updates](renewals-behind-local-requests.md)
- [A repeated join was shed after a restart, and its membership expired](repeated-join-is-shed.md)
- [A starved server refused a moderator's connections](moderator-waits-among-joiners.md)
- [One edge's requests could withhold the others' acknowledgements without an end](acknowledgements-delayed-without-end.md)
- [Waiting joiners took the connections of members](waiting-joiners-hold-descriptors.md)
- [One account's guests used up a node's connections](guests-use-up-the-connections.md)
- [A starved node at its connection limit evicted members whose resumes it had received](resume-is-evicted-as-idle.md)
- [A server that was behind added members that had left over 5 s before](outdated-additions.md)
- [A joiner lacked the members of a peer with a slow fsync](slow-peer-commits-hold-members.md)
- [A server that was behind expired the live members of a connected peer early](late-renewals-expire-early.md)
- [A slow start ended the memberships whose resumes waited behind Opens](resumes-behind-opens.md)
- [A slow server looked cut off after it had replaced a link](replaced-link-looks-cut-off.md)
- [After a restart, resumes waited at their edges, although they cost the event loop little](cheap-resumes-wait-at-their-edges.md)
- [A light packet loss after a restart left the resumes 20 s](light-loss-starves-resumes.md)
- [A shortage of packets outlasted its cause](congestion-collapse.md)
- [Random loss on the devices' paths stopped joins](lossy-devices-stop-joins.md)
- [Resumes delayed the leaves behind an update](resumes-delay-a-leave.md)
- [After a start, a slow server's first roster omitted the members of a connected peer](first-roster-omits-a-queued-peer.md)
- [Joiners behind a thin link added leavers when that link was replaced](new-link-forgets-a-backlog.md)
- [The writes of a cut or a heal congested a large server's host for 8 s](unpaced-burst-at-a-heal.md)
- [Devices kept requesting keys from a server that was cut off](key-requests-across-a-cut.md)
- [A rejoin was admitted after 8.8 s without a retry hint](late-rejoin-without-a-hint.md)
- [Two accounts used up the rates of knocks and redemptions](two-accounts-use-up-a-rate.md)
