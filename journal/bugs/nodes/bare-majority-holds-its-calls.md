# After the return of a bare majority, one silent device muted its call for too long

**Found by** a model developer, on real processes, while reproducing [a related bug](bare-majority-keeps-a-silent-device.md). Seeds 73600063 and 73600079 of `TestOverlappingNodeSchedules` show it too.

**How it showed.** Two of three nodes were killed, and one returned after 60 s. In calls with a vanished device, frames were still withheld and undecryptable 12 s later (P5).
In the simulation, a server without peers also served no roster for over 10 s (P3).

**Cause.** After a start, a call waits up to 5 s for its unresumed devices, and the API up to 3 s. Both counted from the leader's start, 8 s after the majority's return.

**Fix.** Both count from that return, and last at least 0.5 s, in which the leader gets the resumes that the nodes have kept. The real run had 103 violations before the fix, and none after it.

**Test.** `TestSilentMemberDelaysNoCallBeyondTheAllowanceOfABareMajority`, which fails with either wait as it was.
