# Copies of all nodes served without their mirrors

**Found by** a model tester, on real processes.

**How it showed.** Three nodes started from copied data directories while both mirrors were down. The server was ready, and admitted a user whose ban was mirrored (P1, P4).

**Cause.** Only a server of one node ran the [detection of copies](../recovery/undetected-rollback.md).

**Fix.** Each node marks its own disk as a copy, until it has caught up with verified nodes. A marked node that leads before then restores the log, so it waits for every mirror.
As in [a move](../recovery/move-ends-memberships.md), the memberships continue if the mirrors have complete copies and nothing newer.

**Cost.** If all nodes restart, and a copied one is elected, the server waits for a mirror that is down, even if the other disks are originals.

**Not covered.** A node that stopped cleanly does not show that its server did, so the memberships continue without that proof, as they did before.

**Test.** `TestCopiesOfAllNodesWaitForTheirMirrors` in `test/`.
