# An export answered with a part of a user's stays

**Found by** a model acting as tester, on real processes.

**How it showed.** A server fetched 1,200 stays over a link of 512 kbit/s, after a restart or its entry into the room. Meanwhile `user export` exited 0 with none of a user's 150 stays, or with 89 (A8, E3). `rooms` has the same check.

**Cause.** After its wait of 5 s, the check failed only with evidence of a disk loss. It never asked whether a loaded room lacks events, as a room's history does.

**Fix.** It now fails as `UNAVAILABLE` while a loaded room's history is incomplete, while a room that differs from a peer's is not compared yet, and while a linked peer with an event in a stored room has not listed its rooms.

**Cost.** Both commands fail during a catch-up of over 5 s, and after an interrupted one until the peer returns or is revoked. Each reads the origins of the loaded rooms on the event loop.
A server that knows of no missing event still answers during a cut.

**Test.** `TestExportHasEveryStayOrFails`.
