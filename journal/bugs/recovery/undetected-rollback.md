Superseded in part by [mirror-quorums](../../decisions/failures/mirror-quorums.md).

# A rollback that no mirror could show revived a membership

**Found by** the developers, who [argued](../../decisions/failures/lost-leaves.md#what-no-design-can-do) that it cannot be detected, and by simulation seed 7520409. A model tester showed it on real servers.

**How it showed.** An isolated server fired a lease and was rolled back. The device resumed, and got keys after the heal (P4).

**Cause.** The old disk had everything that the mirrors had, so the start looked like one after a power loss.

**Fix.** The argument assumes that both starts have the same inputs. That is false in two cases.

- **The rollback copies files.** The store has a file whose content is its own birth time, which no copy preserves on Linux (`store/copies.go`). A single-node server that starts
  from a copy treats it like a restored backup: it waits for every mirror, and ends the memberships whose leases are not proven, unless it is [a move](move-ends-memberships.md).
- **The device fell silent before the cut.** From 8 s of any device's silence, the server adds an empty record to its log every 2 s. A disk that is older than one
  of these lacks a record that a mirror has.

**Rejected.** The inode number is not stable on every file system, and `chown` changes the ctime. Ending every unproven membership after a long outage breaks P6 in plain
restarts, which the [audit](../../decisions/checking/promise-audit.md) had already reverted. A record every few seconds in all calls would make quiet servers write.

**Cost.** The first start after a move or a copy of the data directory waits for all mirrors. A silent device causes up to 6 small writes.

**Not fixed.** A snapshot of a block device or a file system, or a copy over the existing files, that is as new as the cut. There the argument holds.
A model reviewer found no further input. The peers see a cut as they see a power loss, and the device's silence is as long in both. A marker outside the data directory would show only
a rollback of that volume alone, and one in memory would not survive the reboot.

A second review, by reasoning, agrees. Only a counter that the snapshot does not restore, such as a TPM's, tells the two starts apart, and a server cannot require one.

**Tests.** `TestOnlyTheFirstStartFromACopyNeedsARestore` and `TestRollbackPastTheSilenceOfADeviceRevivesNoMembership`.
