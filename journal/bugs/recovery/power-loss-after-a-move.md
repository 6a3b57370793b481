# A power loss after a move left a database that did not open

**Found by** a model acting as tester.

**How it showed.** After `cp -a` to an ext4 disk the server acknowledged a join, a leave and a suspension. A power loss 10 s later left empty tables, and the next start exited with `object size mismatch` (P1a).

**Cause.** Pebble takes the files that it finds to be durable. The start synced only the directories.

**Fix.** Each open of the store syncs the server's files in its directory, 32 at a time. Doing so only for a detected copy was rejected: a copy over existing files keeps their birth times, and some file systems have none.
`serve` also syncs the configuration, key, directory and certificate files, and a key file is synced before it is reloaded. `restore` and a node's copy of the leader's store already synced what they write.

**Cost.** One fsync of a clean file for each table, at each start.

**Tests.** `TestPowerLossKeepsAStoreThatWasCopiedWithoutSyncs` and `TestSyncCoversTheDirectoriesOfALinkAndOfItsTarget`.
