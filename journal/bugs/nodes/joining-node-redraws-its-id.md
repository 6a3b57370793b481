# A wiped node drew a new ID whenever its leader was briefly silent

**Found by** a model acting as tester, in seed 20007 of `TestSlowMachineSchedules`.

**How it showed.** A leader with an fsync of 0.73 s removed and added a wiped node for 10 s, and listed a peer's join after 5.4 s (P1).

**Cause.** A node without a database gives up its group while it hears no leader, and each further attempt drew an ID. That costs the leader two commits, during which it was silent again.

**Fix.** The node keeps the ID that it has drawn for that group. One that has discarded a log still draws another, since it may have acknowledged entries.

**Cost.** None.

**Test.** `TestJoiningNodeKeepsItsIDWhileTheLeaderIsSilent`.
