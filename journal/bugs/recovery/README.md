# Bugs: disks, mirrors and restores

- [A full former mirror blocked erasures and restrictions](full-former-mirror-is-never-released.md)
- [An earlier reinstatement undid a saved suspension](older-reinstatement-undoes-a-suspension.md)
- [A standby's second start served without saved bans](reused-standby-serves-without-bans.md)
- [A server with an IPv4 and an IPv6 address could not restart during a cut](dual-stack-server-waits-in-a-cut.md)
- [A restore returned a revoked link or an ended admission](restore-revives-a-revoked-link.md)
- [A tombstone that release 0.4 had replayed was dropped after the next upgrade](rollback-drops-a-tombstone.md)
- [A restart after `accept-loss` waited for the same mirror again](accepted-loss-forgotten.md)
- [A server with new mirrors served an empty database](empty-restore.md)
- [After a restore, a device was told that its user had been removed from the room](expiry-before-a-restored-join.md)
- [Each failed attempt to open the store left a file](failed-open-leaks-files.md)
- [A restored server never fetched the events of idle rooms](history-idle-rooms-not-restored.md)
- [A restart after a hung disk lost the bans of idle rooms](hung-disk-idle-room-never-synced.md)
- [Members never returned after their server's disk had hung](hung-disk-members-never-return.md)
- [A mirror closed a link with "segment has no header"](inventory-names-a-deleted-segment.md)
- [A heal dropped earlier joins and bans](known-K5.md)
- [A compaction deleted the only current copy of the log](last-copy-released.md)
- [A server that learned of its rollback late ended the lease of an offline device](late-rollback-ended-a-lease.md)
- [A leftover checkpoint kept a server with a full disk down](leftover-checkpoints-need-space.md)
- [A move of a server ended its memberships](move-ends-memberships.md)
- [Two servers that were moved together waited for each other](moved-mirrors-wait-for-each-other.md)
- [After `restore`, exports omitted peers' stays](operator-restore-idle-room.md)
- [Recovery from a lost disk loaded every room, and their summaries closed the link](operator-restore-loads-all-rooms.md)
- [The removal of another device ends a rejoin after a disk loss](other-device-removal-ends-a-restored-rejoin.md)
- [An outage after a crash loop hid live members](outage-after-a-crash-loop.md)
- [A record of over 15 MiB stopped mirroring](oversized-log-record.md)
- [A restore and its keys queued behind a refill](refill-delays-restore.md)
- [The release of a full copy overtook its refused pushes](release-overtakes-push.md)
- [A restore applied an old kick again](restore-reapplied-an-old-kick.md)
- [A restore waited for a linked mirror whose copy predated the key](restore-with-an-unreadable-mirror.md)
- [A rolled-back server missed a distant mirror whose first node was dead](rollback-beside-a-dead-first-address.md)
- [A rolled-back server served while its mirrors were sending](rollback-during-a-slow-fetch.md)
- [A node that returns after another's rollback replays a ban that was never committed](rollback-replays-an-uncommitted-ban.md)
- [A server went on serving after a peer had shown its rollback](rollback-shown-by-a-late-peer.md)
- [Servers without a link missed a peer's rollback to release 0.2](rollback-unseen-by-idle-peer.md)
- [A slow disk that also held a mirror cost the call its frames](slow-disk-doubles-its-commits.md)
- [A slow disk left a sender waiting for a confirmation that nobody pushed](slow-disk-withholds-a-confirmation.md)
- [A rolled-back server served before its slow mirrors had answered](slow-mirrors-after-rollback.md)
- [A restore ended with a mirror that was behind](stale-mirror-restore.md)
- [A join that a crash left unanswered soon after a restore became a new membership](unanswered-join-after-a-restore.md)
- [A rollback that no mirror could show revived a membership](undetected-rollback.md)
- [An offline device rejoins after a disk loss with a short outage](unproven-leases.md)
- [A panic on the event loop committed its partial write](panic-commits-a-partial-write.md)
- [A ban was confirmed, and then lost with its only disk](confirmed-ban-is-lost.md)
- [A power loss after a move left a database that did not open](power-loss-after-a-move.md)
- [An outdated marker proved an old disk](outdated-marker-proves-an-old-disk.md)
- [A restart of the only mirror ended the wait for its quota](mirror-restart-ends-the-quota-wait.md)
- [Two full mirrors waited for each other](full-mirrors-wait-for-each-other.md)
- [After a start, devices gained a leaver or lost a live member that had not resumed](unproven-members.md)
- [A receipt gave up on a mirror that was answering](receipt-gives-up-on-an-answering-mirror.md)
- [Dials and a refill congested a thin link](dials-congest-a-thin-link.md)
- [A reconnected mirror stayed behind, and receipts were not mirrored](reconnected-mirror-stays-behind.md)
- [A panic in the load of a join's room ended the process](panic-in-a-prefetched-load.md)
- [A lost suspension outlasted a reinstatement after a restore](first-rule-hides-a-lost-suspension.md)
- [A malicious mirror interrupted a server with each lost record](mirror-releases-records-singly.md)
- [A disk error during the first load ended the process](failing-disk-ends-a-start.md)
- [A lost suspension undid a saved reinstatement that was lost too](lost-suspension-undoes-a-reinstatement.md)
- [The leader of several nodes held its whole restore in memory](restore-outruns-its-commits.md)
- [A roster listed a member again after the loss of an unsaved ban](lost-ban-returns-a-member.md)
