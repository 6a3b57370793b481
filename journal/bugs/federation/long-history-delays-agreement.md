# Servers fell behind in a busy room with a long history

Found by a model tester, on real processes.

**How it showed.** Three servers wrote about 500 control events a second to a room of version 3, with a few locks, kicks and levels. From about 30,000
events on they no longer kept up with each other's events, and disagreed for 18 to 75 s after the last write. That breaks P3.

**Cause.** Two costs of a merge grew with the history. [The first](../nodes/long-history-mutes-failover.md) made the servers lag. With a lag, each lock or level is
concurrent with the previous one. A resolution decided all events from the oldest one that is concurrent with any lock or level in its range, also an old one,
so that range extended over the whole period of the lag, and increased the lag further.

**Fix.** A resolution decides an event that its deepest parent has only if that event reads a key whose events may have changed (`affected.go`). Only such an
event extends the range. The reproduction then agreed at once in each of its five parts, up to 53,838 events. Random histories and the recorded graphs gave the
same states and dropped events as the previous code after every event.

**Cost.** None in formats or results. A merge still takes time in proportion to its fork, and local writes are not slowed while peers' events wait.

**Test.** `TestMergeCostIsIndependentOfOverlappingRevokers` in `internal/room` counts steps. It fails with the first fix alone.
