# A timed floor outlasted its duration on a server that had just entered

**Found by** a model acting as tester, by reading. The simulation confirmed it.

**How it showed.** A server was cut off before any other had confirmed its entry into the room. Its devices still listed a speaker with the floor after that had expired.

**Cause.** The room's timers were joined by `||`, so the pending entry kept the stage's timer from running.

**Fix.** Each timer runs before their results are combined.

**Cost.** None.

**Test.** `TestTimedFloorEndsOnAServerWhoseEntryIsUnconfirmed`.
