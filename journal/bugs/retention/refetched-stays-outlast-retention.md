# Expired stays returned after a disk loss until the next sweep

**Found by** a model tester, on real processes.

**How it showed.** A server with a period of one day lost its disk, and fetched stays of 30 days from a peer that returned 3 s later. It still exported them 45 s after that (D2).

**Cause.** The first sweep had run before the fetch, and only an erasure was repeated for an event that arrived late.

**Fix.** A stored event that had expired by the last sweep makes the next one due in 2 s. That delay doubles up to an hour while such events keep arriving.

**Cost.** Entering a room with expired history causes a sweep and a purge. A crash within a second of the arrival loses the early sweep.

**Test.** `TestExpiredStayThatArrivesAfterASweepIsDeletedAtOnce`.
