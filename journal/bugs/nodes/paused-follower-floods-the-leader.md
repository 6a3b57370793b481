# One paused follower cost the leader gigabytes and its leadership

**Found by** a model acting as tester.

**How it showed.** One follower of three paused for 3 s, under 100 joins and 1,000 reads a second. When it resumed, the leader grew from 175 MiB to over 1.3 GiB, committed nothing, and was deposed. A follower with an fsync of 1.5 s did the same.

**Cause.** Every read sends a heartbeat, and the follower answered thousands at once. While Raft probes a follower, it sends the same append of up to 1 MiB again for each answer.

**Fix.** The leader keeps only the last heartbeat answer of a probed follower, and passes it to Raft once in each heartbeat interval. Raft's read confirmations are cumulative, so the last answer confirms all earlier reads. The kept answers belong to the term, and end with it.

On real processes the largest node then peaked at 190 MiB with the pause, and 287 MiB with the slow disk, and the leader stayed. With the slow disk the leader still moves devices to that follower, which sheds them: the slowest join took 8.3 s.

**Rejected.** Coalescing in each round of inputs: a backlog that is read in many short rounds still floods. Sending fewer heartbeats: that delays every read, and a long pause still collects many.

**Cost.** If a majority needs a probed follower, a read waits up to 100 ms more, and so does the repetition of a lost probe.

**Tests.** `TestResumedFollowerIsNotSentItsMissingEntriesForEachHeartbeat`, in which the leader sent 21 MB for an entry of 64 KiB, and `TestProbedFollowerConfirmsReads`. The first version of the former passed without the fix, because the append preceded the heartbeats in the stream, and its answer ended the probe.
