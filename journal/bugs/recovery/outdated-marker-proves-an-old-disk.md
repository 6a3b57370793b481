# An outdated marker proved an old disk

**Found by** a model acting as tester, from the code.

**How it showed.** A run by hand, or under another host name, left the unit's marker at its earlier position. After a rollback of the disk to that position, the unit started without a mirror, and without the later bans (O11).

**Cause.** The marker's path depends on `RUNTIME_DIRECTORY` and the host name, so one data directory could have several.

**Fix.** A file in `/dev/shm`, whose name depends on neither, names the marker that was set last. Any other marker can still show that a disk is old, but not that it is current.
Nothing on the disk can do that, since the rollback restores it. Deleting the other markers was rejected: a run does not know their directories, and they are evidence of a loss.

**Cost.** The first start after such a run waits for a quorum of mirrors. Runs of release 0.4, and runs that cannot share that file, are not noticed:
a review showed that distrusting the marker whenever the file is unusable would let a container or another user make every restart wait.

**Tests.** `TestOutdatedMarkerProvesNoDisk` and `TestOnlyTheMarkerThatWasSetLastIsCurrent`.
