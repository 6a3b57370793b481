# A restore waited for a linked mirror whose copy predated the key

**Found by** a model tester of the operator's tools, on real processes. The [wait for both mirrors](stale-mirror-restore.md) caused it.

**How it showed.** Mirror C was down while a server replaced a lost key file. The server then lost its disk, replayed B's copy, and stayed unready with C linked.

**Cause.** An unreadable inventory counts as an answer only once a record has been read with the key, because the key file may be the wrong one. That was decided once,
when the inventory arrived, and so before any record.

**Fix.** The recovery decides it again after each chunk (`countUnreadableInventories`). With a wrong key no record is read, so that restore still waits. It costs nothing.

**Test.** `TestRestoreCountsAMirrorWhoseCopyPredatesTheKey` in `mirror`.
