# A restart ended the search for servers that had entered a room meanwhile

**Found by** a model tester, on real servers.

**How it showed.** A server bootstrapped a room and was cut off before its join reached the resident. Another server entered, and the resident went down. After a restart or failover of the
first, the two entrants could reach each other, but ran separate calls. A ban did not cross.

**Cause.** The phase of a bootstrap that announces the room until a participant has the join existed only in memory.

**Fix.** The batch of the first join also writes a marker to the store and the mirror log. A run that finds it resumes that phase. The confirmation deletes it.

**Rejected.** Resuming the phase for every room after each start needs no marker. But a start during a peer's outage would then announce each room that only the two share to the whole directory, every 2 s.

**Cost.** One more small write for each entry into a room.

**Test.** `TestEntrantsFindEachOtherAfterTheirRestarts`.
