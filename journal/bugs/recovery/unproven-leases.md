# An offline device rejoins after a disk loss with a short outage

This is open. After a disk loss, a server lets a membership of an earlier run go on only if its lease [cannot have fired](../../decisions/failures/lost-leaves.md) in the lost
part of the log: the last keep-alive that the server applied must be under 20 s older than the start.

**Found by** a model developer, who compared the checker's excuses with the promises. They excuse a rejoin after an outage of over 12 s. The checker
excuses one from 15 s after the last answered keep-alive, and the server forces one from 20 s, which a gap of 12 s and an outage of 9 s exceed.

**No fix was built.** The restored server sees the same as if it had run on for 8 s, cut off from its mirrors, fired the lease and then lost its disk. In
that history a resume would break P4. Only a lease of 15 s + 12 s would prevent it, and P2 allows 25 s before the 5 s of replication.

**Test.** `test/known-issues/offline-device-and-a-short-disk-loss`.
