# A late mirror's records were never replayed after a compaction

**Found by** a model tester of the operator's tools.

**How it showed.** A snapshot supersedes N records of a segment, and a mirror that returns late has more. The server fetched the first 4 MiB in an endless loop, never
applied the ban that followed them, and never became ready after its next start.

**Cause.** A segment is stored from record 0. After each chunk, the prefix had at most N records, counted as superseded, and was deleted.

**Fix.** A prefix stays while a linked peer lists more than N records. The first N are stored without a replay, since the snapshot has replaced them, and they are no
evidence of a loss. They may contain deleted events, so they request another compaction. Storing only the records from N on would have needed a new format on the mirrors.

**Cost.** The log keeps the surviving part of those N records twice.

**Test.** `TestLateMirrorIsReplayedAfterACompaction`. Its first version passed without the fix, because `fmt` refuses a width above a million and the payloads were tiny.
