# `node detach` trusted the shutdown of a node that had started again

**Found by** a model tester, on real nodes without a mirror.

**How it showed.** A follower stopped, a second node was cut off, and the follower started again. The majority acknowledged a suspension. `node detach` on the cut-off node then exited 0 without it.

**Cause.** A report of a shutdown counted at any age.

**Fix.** Such reports count only while every other member is reachable, since one of those would show a new majority.

**Cost.** Without a mirror, one killed node makes the detach of another need `--accept-loss`.

**Still open.** If all others shut down and start again behind a cut, the node cannot know it. That is part of [a known issue](../test/known-issues/detach-after-a-mirror-outage).

**Test.** The case "leader stops last after one kill" of `TestDetachRefusesOnlyANodeThatMayLackUnmirroredWrites`, which had expected the detach to succeed.
