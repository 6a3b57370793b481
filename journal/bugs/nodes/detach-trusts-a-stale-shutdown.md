# `node detach` trusted the shutdown of a node that had started again

**Found by** a model tester, on real nodes without a mirror.

**How it showed.** A follower stopped, a second node was cut off, and the follower started again. The majority acknowledged a suspension. `node detach` on the cut-off node then exited 0 without it.

**Cause.** A report of a shutdown counted at any age.

**First fix.** Such reports counted only while every other member was reachable. The others could still start again behind a cut.

**Fix.** [No shutdown counts any more](detach-after-a-mirror-outage.md).

**Test.** The case "leader stops last after one kill" of `TestDetachRefusesUnlessEveryQuorumIncludesTheNode`.
