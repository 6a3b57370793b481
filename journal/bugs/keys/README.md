# Bugs: media keys, and who receives them

- [A banned member was decrypted for 10 s after a snapshot](absent-member-keys.md)
- [A device added a departed member from a delayed frame](delayed-frame-adds-departed-member.md)
- [A receiver gets an erased key 11 s after the start of its sender's server](erased-key-after-a-held-resume.md)
- [An exported key outlived a leave by over 15 s](exported-key-validity.md)
- [A listener that became a sender encrypted before anyone had its key](history-first-frames-after-update.md)
- [Two attempts at late keys and late joiners](late-keys-and-joiners.md)
- [A server lists a departed member until a device reports its lost leave](leaver-listed-before-a-report.md)
- [A watch missed the leave of an absent member](missed-leave-of-an-absent-member.md)
- [One stall on a slow link adds a member that has left](one-stall-on-a-slow-link-adds-a-leaver.md)
- [A sender's return reset its replay windows](outage-resets-replay-windows.md)
- [After a server's pause, devices and streams added members that had left](paused-write-adds-a-leaver.md)
- [A WebRTC receiver never decrypted a pinned sender](pinned-sender-keys.md)
- [A receiver's rejoin reset its replay windows](rejoin-resets-replay-windows.md)
- [A restarted server made a sender switch to a key that a resuming device lacked](report-before-the-rosters.md)
- [Devices were sent the addition of a member that had left](stale-additions.md)
- [A busy key link never left its drain](key-link-never-leaves-its-drain.md)
- [After a restart with a silent device, senders switched to a key that nobody had](switch-to-an-unsent-key.md)
- [Keys stayed in the outbox of a node that their device had left](keys-in-a-rival-outbox.md)
