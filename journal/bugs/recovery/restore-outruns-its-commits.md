# The leader of several nodes held its whole restore in memory

**Found by** a model acting as tester, on real processes.

**How it showed.** Three nodes on two cores, with 200 devices and 270,000 past events, lost their disks. The leader's resident memory rose from 170 MiB to 2.9 GiB during the restore. An earlier run with a shorter log reached 795 MiB.

**Cause.** `Engine.Replay` never waited for a commit, and a Raft commit is slower than the replay. The uncommitted batches accumulated in the store's overlay and in the proposals.

**Fix.** After each 2 MiB of records, the replay waits for the commit of the previous 2 MiB. The same scenario then peaked at 686 MiB, and the devices were unmuted after 28 s instead of 31 s. Each figure is from one run.

**Cost.** A restore replays at most 4 MiB in the time of one commit, which limits it on a very slow disk. In `BenchmarkRestore`, in turns on three cores, one node replayed 18,600 records in 1.37, 1.06 and 1.33 s before, and in 1.35, 1.19 and 1.37 s after.

**Not covered.** Records that an earlier run has staged are replayed before anything commits, and so without that bound.

**Test.** `TestReplayWaitsForItsCommits`.
