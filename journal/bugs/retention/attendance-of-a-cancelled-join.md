# Attendance exports listed a user who never joined

**Found by** a model tester, on real servers.

**How it showed.** A join was refused at `max_device_count`, and the user cancelled it. `history` and `user export` then had a row without `joined_at`.

**Cause.** A hang-up is recorded even without its join, which may be delayed, and the export made a row of every membership that had any event.

**Fix.** A membership that has only a hang-up gets no row. That also corrects the exports of stored rooms. The event stays, because it must reach servers that have a join which its origin lost.

**Cost.** A real stay of which a server lacks every entry is omitted too. The export's count of missing events shows that gap.

**Test.** `TestCancelledJoinHasNoAttendanceRow`.
