# Bugs: tests and the checker

- [The test of a throttled tab failed now and then](background-tab-test.md)
- [What the checker excused, and what the schedules never drew](checker-excuses.md)
- [The checker had excuses that the promises do not grant](ungranted-excuses.md)
- [`rollcall cluster` could pick a port that browsers refuse](cluster-picks-a-blocked-port.md)
- [Alerts of a tester's history checker](history-checker-alerts.md)
- [Two expected-failure tests could bind the same socket](known-issue-tests-share-a-socket.md)
- [The race detector crashed in tests on virtual time](race-detector-crashes.md)
- [The simulation's disk faults missed recycled write-ahead logs](simulated-faults-missed-recycled-logs.md)
- [The checker excused a return after a ban had succeeded](return-after-a-saved-ban.md)
- [Review of the tests that changed since version 0.2](test-review.md)
- [One direct entry excused all later joins of a guest](direct-entry-excuses-later-joins.md)
- [The gateway wrote private fields of `tls.Conn`](unsafe-writes-into-tls.md)
- [A report passed promises that it had not checked](unchecked-promises-pass.md)
- [Five excuses reached beyond their cases](excuses-beyond-their-cases.md)
- [The checker fell behind a call of 20,000 under faults](checker-falls-behind.md)
- [The driver saw only the first of several equal retry hints](repeated-hints-are-not-seen.md)
- [The checker judged a cut by the roster after its heal](checker-backdates-a-returned-member.md)
- [The race detector failed on fixtures, and never saw production socket I/O](races-in-fixtures.md)
- [A test's unsaved uses sometimes reached a mirror](unsaved-uses-reach-a-mirror.md)
- [The checker demanded an addition that a leave had superseded](checker-demands-a-superseded-addition.md)
- [The simulation and the checker kept copies that a fault had destroyed](simulated-losses-keep-copies.md)
- [The moderation model ignored repetitions of unsaved restrictions](model-ignores-repetitions.md)
