# One resumable migration to format 6

**Problem.** Release 0.3 raised the format at the first deletion and at the first room of version 3, and the nodes inspected log entries to learn which had happened. Rows with wall-clock dates had to become
readings of the [elapsed clock](../roster/elapsed-clock.md), and a release that still writes the old rows must not open the store again.

**Mechanism.** `Store.Migrate` precedes each run. Its first batch sets format 6, and stores a position for each step that has rows. Each later batch converts up to 4,096 rows and moves that position, so a crash
repeats and skips nothing. A leader migrates through its overlay, so the followers get the same batches from the log.

| Rejected, by reasoning | Why |
| --- | --- |
| Migrating in `Open` | A follower would change shared rows alone, under a leader of release 0.3. |
| Setting the format last | The earlier release could open a half-converted store. |
| A step that scans the events | The manual's example has 54 GB of them, and a server of several nodes has no leader meanwhile. Retention [reads a missing row](../roster/unconfirmed-dates.md) instead. |

**Cost in availability.** The first start takes one sync for the format, and one for each batch. A rollback needs the backup. The mirrors then return the later records, whose new fields release 0.3 ignores. It stores them, though, so the next migration deletes the readings in join records.

**Tests.** `TestInterruptedMigrationVisitsEachRowOnce`. `TestStoresAndBackupsOfEarlierReleasesOpenWhole` builds releases 0.1 to 0.3, and opens their stores, backups and mirrored logs, also with a disk that fails after each batch.
