# Bugs: attendance, expiry and erasure

- [A voter that became a device node kept erased stays](device-node-keeps-erased-stays.md)
- [An erasure missed an undelivered invitation, and was confirmed before another was deleted](erasure-misses-an-invitation.md)
- [After a restore, `WatchEvents` skipped erased events silently](restore-hides-a-gap-in-the-event-stream.md)
- [An export answered with a part of a user's stays](export-answers-with-a-part.md)
- [An erasure kept a knock's decision that a fast clock had dated](erasure-keeps-a-future-dated-knock.md)
- [Refusals told any member who had attended](api-attendance-leak.md)
- [A history just after an entry omitted stays](api-history-after-entry.md)
- [An arrival kept the time of a clock that had been corrected](arrival-keeps-a-corrected-clock.md)
- [Attendance exports listed a user who never joined](attendance-of-a-cancelled-join.md)
- [A banned server fetched stays that began after its ban](banned-server-fetches-later-stays.md)
- [Every command failed while the first node of `--server` was cut off](cli-stays-on-isolated-node.md)
- [Wall clocks decided which stays a former server could read](clocks-bound-a-former-servers-reads.md)
- [Each interrupted compaction left a partial copy of the log](compaction-retry.md)
- [An erasure deleted the user's later stays](erasure-clock.md)
- [Further erasures kept a server from confirming any](erasure-confirmation-starves.md)
- [An erasure was confirmed while a late mirror still held the stay](erasure-confirmed-before-a-late-replay.md)
- [An erasure was confirmed while a follower's files had the stays](erasure-confirmed-before-follower-purge.md)
- [An erasure was confirmed while a mirror's files had the old log](erasure-confirmed-before-mirror-purge.md)
- [An erasure was confirmed while a rolled-back node was rejoining](erasure-confirmed-while-node-rejoins.md)
- [An erasure kept the join time of an expired stay](erasure-keeps-an-expired-join-time.md)
- [An erasure kept the arrival times of a stay](erasure-keeps-arrival-times.md)
- [An erasure deleted a later invitation, and kept a caller's name](erasure-misjudges-notices.md)
- [An erasure never reached a server that was added later](erasure-new-server.md)
- [A stay that shares its sequence numbers could not be erased alone](erasure-of-a-forked-stay.md)
- [A node kept erased data in its Raft log](erasure-raft-log.md)
- [After a mirror was revoked, every erasure failed until a restart](erasure-revoked-mirror.md)
- [A restore under an old release undid an erasure](erasure-rollback.md)
- [A server outside a room exports a stay without its end](export-outside-a-room.md)
- [A short outage let a reset clock of release 0.2 delete a new stay](fetched-stay-predates-the-last-exchange.md)
- [A former server's history stayed unavailable after an interrupted fetch](former-server-history-after-interrupted-fetch.md)
- [A former server read an update from after its exit](former-server-reads-a-later-update.md)
- [One stay that was dated ahead kept later ones beyond the period](future-dated-stay-blocks-retention.md)
- [One future-dated stay hid the later ones from a restored server](future-dated-stay-truncates-a-restore.md)
- [A history stayed unavailable after an interrupted first entry, and then was cut short](history-after-an-interrupted-entry.md)
- [A late replay gave an erased user a new stay](late-replay-of-an-erased-join.md)
- [A late replay lost the request for a compaction](lost-compaction-request.md)
- [A follower that could not catch up blocked every purge](nodes-follower-blocks-purge.md)
- [A late node's records could keep erased stays on disk](orphaned-records-keep-erased-stays.md)
- [A peerless server's arrival time lacks its downtime](peerless-arrival-lacks-the-downtime.md)
- [Another server's erasure filled a nearly full disk](purge-fills-the-disk.md)
- [A purge left deleted join times in the tables of a large store](purge-skips-rows-of-a-stay.md)
- [A purge waited 10 minutes for space that was already free](purge-waits-despite-free-space.md)
- [Expired stays returned after a disk loss until the next sweep](refetched-stays-outlast-retention.md)
- [A second erasure succeeded and erased nothing](repeated-erasure-skips-invitations.md)
- [A restored server exported an erased user's stays](restore-exports-erased-stays.md)
- [A restore kept an erased stay's join time](restore-keeps-an-erased-join-time.md)
- [A restored server never got the stays of a room that it had left](restore-omits-stays-of-left-rooms.md)
- [A restored peer withheld stays that a former server had read](restored-peer-withholds-earlier-stays.md)
- [A clock that was ahead made retention delete stays early](retention-clock.md)
- [Stays of a server whose clock was behind were deleted early](retention-origin-clock.md)
- [A rollback to release 0.2 kept a stale read limit](rollback-keeps-a-stale-read-limit.md)
- [A stalled backup kept erased names on the disk](stalled-backup-keeps-erased-names.md)
- [A stay without an end after retention](stay-without-an-end.md)
- [A stay that no mirror had dated was deleted early or late](unconfirmed-dates-checked-at-arrival.md)
- [A peer's erasure requests were kept without a bound](unbounded-erasures-of-a-peer.md)
- [A purge could miss a row in a deep tree](purge-misses-a-row-in-a-deep-tree.md)
