# A suspended user's refused writes grew the mirror log

**Found by** a model developer, from a lead.

**Symptom.** Each refused write with a new request ID or epoch added a record to the mirror log, and took one of the store's 131,072 slots for them.

**Cause.** The core [recorded the write](failed-write-runs-at-the-heal.md) before the request checked its user's access.

**Failed attempt.** For a suspended user the core only read those values. A [refused write could then run after a restart](refused-write-runs-after-a-restart.md),
so the change was reverted. Every user's refused writes are recorded, within their request rate.
