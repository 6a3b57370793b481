# A suspended user's refused writes grew the mirror log

**Found by** a model developer, from a lead.

**Symptom.** Each refused write with a new request ID or epoch added a record to the mirror log, and took one of the store's 131,072 slots for them.

**Cause.** The core [recorded the write](failed-write-runs-at-the-heal.md) before the request checked its user's access.

**Fix.** For a suspended user the core only reads those values, so a resent copy of an executed write is still reported as a duplicate.

**Cost.** None measured. Other users' refused writes are still recorded, within their request rate: a refusal can follow a partial effect, and its epoch must supersede
earlier writes. Those users can append more with accepted writes.

**Test.** `TestWriteOfASuspendedUserIsCheckedButNotRecorded` in `core`.
