# Bugs: commands, backups and configuration

- [`config check` accepted unusable addresses of nodes](config-check-accepts-bad-node-addresses.md)
- [Concurrent edits of the directory or the key file were lost](concurrent-edits-are-lost.md)
- [An abandoned `restore` deleted the database of a running server](abandoned-restore-deletes-the-database.md)
- [An unban that the CLI gave up undid the ban of its next run](abandoned-command-undoes-the-next.md)
- [A backup from a healthy server failed after its own process was paused](backup-fails-after-its-own-pause.md)
- [A backup waited for ever for a node that hung during the download](backup-hangs-on-a-silent-node.md)
- [`backup` and `restore` exited 0 with a damaged table or log](backup-of-a-damaged-database.md)
- [Conflicting settings in two letter cases passed `config check`](config-letter-case.md)
- [Pinning a present member's correct key lost frames](correct-pin.md)
- [`doctor` failed for a healthy peer with one node down](doctor-dials-one-node.md)
- [Failing commands kept a concurrent ban from executing](failing-commands-starve-a-ban.md)
- [`backup` saved the empty database of a server that had not recovered](field-backup-of-unrecovered-server.md)
- [`rollcall join` did not hang up when its output was closed](join-dies-on-a-closed-pipe.md)
- [`rollcall join` printed an ID for a sender who had left](join-prints-an-id-for-a-departed-sender.md)
- [The counter of marked connections included those without a mark](marked-connections-metric.md)
- [After `replace-authority`, a server that the thief had added broke rooms and links](operator-replace-authority.md)
- [A script's commands kept a concurrent ban from executing](parallel-commands-starve-a-ban.md)
- [A probe failed for a healthy peer with one node down](probe-dials-one-node.md)
- [`status` passed on a server that lacked its current key](status-passes-without-the-current-key.md)
- [`status` and `doctor` hid a follower's failed check](status-hides-a-followers-failed-check.md)
- [`--as` and `token` selected another account for an unescaped name](as-flag-selects-another-account.md)
- [Attendance counted a home server's outage as presence](attendance-counts-a-server-outage.md)
- [Attendance took a short restart for an outage, and missed three other outages](attendance-misjudges-an-outage.md)
- [`token` waited for a paused server, and guessed the account of a stopped one](token-depends-on-the-server.md)
- [A past attendee could not be suspended beside a member in another case](past-attendee-cannot-be-suspended.md)
- [A local user blocked the operator's commands](local-user-blocks-commands.md)
