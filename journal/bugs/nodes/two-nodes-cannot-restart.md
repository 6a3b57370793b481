# After the removal of one of three nodes, neither other node could start

**Found by** a model tester, who followed docs/operator-guide.md#several-nodes.

**How it showed.** `node remove` said to delete the address from `nodes.addresses`. At its next start a node exited with "expected 3 to 7 addresses", which left the other without a majority (O22).

**Cause.** The configuration refused a size that the group can have.

**Fix.** Two addresses are valid. `config check` warns of them, as `status` already did.

**Rejected.** Refusing the removal would break a replacement that removes the old node first. Keeping the removed address in the file makes each start wait for it, and blocks a recovery, whose first start needs every node.

**Cost.** An operator can now set up two nodes, which survive the loss of neither. Release 0.2 still refuses such a file.

**Test.** `TestTwoNodesRestartAfterTheThirdIsRemoved` also recovers the two from a lost disk, and adds a third.
