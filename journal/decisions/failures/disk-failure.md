# Surviving a failing disk on Pebble

**Problem.** A full disk must give an error and no acknowledgement, and the server must carry on
later. Pebble 2.1.7 treats most write errors as fatal: `commitWrite` and `rotateWAL` panic, the second
with the database mutex released and the commit mutex held; a failed manifest write calls `Fatalf` on
a background goroutine; a failed directory sync panics in `atomicfs`.

| Option | Verdict |
| --- | --- |
| Exit, and let the supervisor restart | Not built. A server without a supervisor stays down, and the simulation runs many servers in one process. |
| Recover the panics | Not built. Background panics cannot be recovered from outside, and the others leave locks held, so Close would hang. |
| Block in the file system until space is back | Not built. A failed fsync cannot be retried safely, and callers get no error. |
| Hide the error: record it, then discard every later change | Chosen. |

With the chosen wrapper Pebble never sees a write error. The disk is left as after a crash, which
Pebble already handles, and `Sync` consults the recorded error after Pebble returns. Deletions must be
discarded too: Pebble believes that its flush succeeded and would delete the only copy of the log.

The test fails each of the roughly 140 disk operations of a workload in turn, once and permanently,
and then reopens both the disk and its power-cut copy.

**What went wrong.**

- To get mode 0700 we created the directory before Pebble did. Pebble syncs parents only of
  directories that it creates, so a power cut lost the entire database. The store now syncs every ancestor.
- After a failure, compactions read tables that were never written, and Pebble retried them in a busy
  loop. In production that burns a core until Close; under `testing/synctest` it stops time. A small
  `CompactionScheduler` now refuses them, and also removes Pebble's 100 ms ticker.
- The first `Restore` filled a sibling directory and renamed it. That cannot work when the data
  directory is a mount point, so it now works in place behind a marker file.

Pebble's row-oriented table writer pools objects that contain a channel, which synctest forbids across
bubbles. The store uses the columnar format, and a test runs eight bubbles in parallel.

Removing the fsync from `Sync` on purpose fails the power-loss and disk-failure tests.
