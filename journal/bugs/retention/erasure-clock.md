# An erasure deleted the user's later stays

**Found by** a model tester.

**How it showed.** A server's clock had been 8 h ahead. After an erasure, every server deleted each new stay of that user for 8 h.

**Cause.** An erasure covers the events dated before `before_ms`, which must exceed the newest stored event. Once the clock is corrected, before or after
the erasure, new events fall below it.

**Fix.** The origin marks such an event with the `before_ms` that it follows, and only a later erasure covers it. Events under a right clock have no mark.

**Rejected, by reasoning.** Dating the event at `before_ms` falsifies attendance. Stream positions or membership IDs in the erasure miss the stays that the
origin's retention has deleted and a peer with a longer period still has.

**Cost.** One optional field in an event. A server of the earlier release ignores it, and still deletes its own copy of such a stay.

**Test.** `TestErasureUnderAWrongClockKeepsLaterStays`.
