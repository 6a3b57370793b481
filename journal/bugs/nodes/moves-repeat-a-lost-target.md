# Devices stayed on a slow node after the loss of another node

**Found by** a model acting as tester, on real processes. It was new with [the moves of a slow node](slow-node-ends-memberships.md), and in no release.

**How it showed.** Three voters and two device nodes had 150 devices. One device node lost its power, and the other then ran for 15 ms in every 515.
Of its 40 connections, 9 were still there after 45 s. When the node still closed them, at most 1 of 43 remained. At that load, no promise was broken.

**Cause.** The node asks each member twice. Both SDKs selected the same target each time, also a lost one. The Go SDK also ignored the second request
if its frame was the first since the timeout of the first move, which a listener in a quiet call usually saw.

**Fix.** The dial of a move puts its target last, as any other dial does. A request first ends a move that has timed out. In the same scenario, 1 of 33 connections remained.

**What remains.** A device stays if both of its targets are lost, or if its SDK is that of release 0.4 and its first target is. It leaves once its heartbeats time out.

**Cost.** None on a hot path.

**Tests.** `TestStarvedNodeIsEvacuatedAfterTheLossOfAnotherNode`, and "the move after a failed one dials another node" in `web/test/unit/move.test.ts`.
