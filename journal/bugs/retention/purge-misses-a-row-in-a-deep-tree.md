# A purge could miss a row in a deep tree

**Found by** a model acting as tester, from Pebble's source.

**How it showed.** Only in a test of the store, which moves a table two levels down during the purge's compaction. The deleted row stayed in its file (E5).

**Cause.** `Compact` stops one level below the deepest that overlapped its range when it began.

**Fix.** `compactRange` repeats it while the range has a table below that level. The tree has seven levels, which bounds the repetitions.

**Cost.** Two listings of the tables for each range, and a second compaction of a range that was only in level 0.

**Test.** `TestCompactRangeReachesARowThatOtherCompactionsMoveDown`.
