# Bugs: replication and room exchange between servers

- [A server with an unconfirmed entry did not learn of its user's ban](banned-entrant-splits-a-room.md)
- [One entry into a room with a long history stopped every other call on the link](bootstrap-blocks-events-lane.md)
- [A bootstrap never left a source that had died](bootstrap-stuck-on-dead-source.md)
- [Members from a checkpoint could not be passed on](checkpoint-entries-not-forwarded.md)
- [A checkpoint without its history split two rosters, and made one flap](checkpoint-leave-splits-rosters.md)
- [`CompareRosters` called healthy servers silent](core-compare-idle-room.md)
- [A lost join split an empty room](core-empty-room-lost-join.md)
- [A room that everyone had left split in two](core-empty-room-split.md)
- [A removed server never learnt of its removal from a third server](core-removed-server-not-told.md)
- [A server that had left a room never answered one whose first join it found revoked](emptied-room-tells-no-revoked-joiner.md)
- [What a hostile server can still do to a room](hostile-servers.md)
- [A late, empty history page left a returning server without a peer's call events](late-empty-page-cancels-offers.md)
- [A server that entered a room after a ban did not pass it on](later-entrant-tells-no-banned-server.md)
- [Servers fell behind in a busy room with a long history](long-history-delays-agreement.md)
- [A recovered server fetched only 256 streams of a room](offer-limit-leaves-history-missing.md)
- [A returning server never accepted a newcomer's events](outsider-quota-splits-room.md)
- [After a pause, a new stream adds the leavers of a starting peer](pause-ends-before-a-peer-recovers.md)
- [A restart ended the search for servers that had entered a room meanwhile](restart-forgets-an-unconfirmed-entry.md)
- [A server that returned to a room during its user's ban was never told](returning-server-not-told-of-a-ban.md)
- [A server that had fetched an empty room without joining started a second call in it](stale-empty-copy-splits-room.md)
- [Restarts enlarged every summary until summaries filled a link](summaries-grow-with-restarts.md)
- [A queued round of announcements was lost with its bootstrap's timeout](round-of-announcements-is-lost.md)
- [A dead relay held up a report of lapsed leases](dead-relay-holds-a-lapse-report.md)
- [A server's first join was late after many past members](first-join-after-many-members.md)
- [Two servers that entered a room together got each other's members after 5.3 s](introduced-request-is-dropped.md)
- [A backlog of events doubled the queue of a thin link at each drain](events-lengthen-their-own-queue.md)
- [A slow direct path was preferred to a fast relay](slow-path-ignores-a-relay.md)
- [A server on thin links asked for forwarded renewals, which filled those links](thin-links-fill-with-forwarded-renewals.md)
- [A withheld parent delayed a lock](withheld-parent-delays-a-lock.md)
- [A long chain of promotions delayed a ban](chain-of-promotions-delays-a-ban.md)
- [A former moderator's server withheld keys until it was revoked](former-moderator-withholds-keys.md)
- [A malicious server filled another's memory and log with notices](invented-rings.md)
- [A false deletion removed a restarted server's members from every other roster](false-deletion-hides-an-origin.md)
- [What a malicious server can still do, and why](open-powers-of-one-server.md) (open)
- [A link that had left a slow path kept two other servers from finding their relay](held-link-hides-a-relay.md)
