# In Go, waiting updates and hands took effect in any order

**Found by** a model acting as tester, with a transcript that both SDKs replay.

**How it showed.** While one update was in flight, the application raised, lowered, raised and lowered its hand. The last request on the wire was a raise, and every call succeeded.
Updates with the data `b`, `c` and `d` were sent as `d`, `b`, `c`. A `LowerHand` whose context ended while it waited was never sent, so the earlier raise stayed.
Any reconnection keeps an update in flight for long enough.

**Cause.** Callers waited on one channel for a single slot, and took it in the order in which they woke.

**Fix.** A queue in `client/updates.go`, as in TypeScript. It replaces the slot, the rule that the latest call decides `IsSender`, and the two waits of `becomeSender`.

**Cost.** A call whose context has ended still takes effect, and stays queued during an outage [unless a later one overwrites it](retried-updates-delay-an-unmute.md). The hot paths of frames, keys and rosters are unchanged.

**Tests.** `client/testdata/transcripts`: "Queued hands keep their order", "Queued updates keep their order and their data", and both "An aborted ... still takes effect".
