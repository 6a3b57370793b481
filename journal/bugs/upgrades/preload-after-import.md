# A follower preloaded a room that its store no longer listed

**Found by** a property test.

**How it showed.** `TestPreloadedRoomsEqualALoad` failed once in a full CI run, on a random seed.

**Cause.** A room became active, and a copy of the leader's store undid that within one poll. The loader read the list again, but kept the earlier activation.

**Fix.** After a copy, only the store's list counts.

**Cost.** None.

**Test.** `TestRoomThatAnImportRemovesIsNotPreloaded`, and the failing seed.
