Superseded by [takeover](../../decisions/failures/takeover.md#elections). The outranked nodes now yield.

# Two nodes on different branches of the log gave a false reason for their wait

**Found by** a model tester, on three real nodes. After a rollback had [split the log](late-node-with-a-higher-term.md), one node of the serving branch crashed before the late node returned.
The two that ran elected nobody, and said that a majority of the nodes must be up.

**Cause.** The late node has to catch up before it votes, and needs a leader for that. Neither node can tell which branch the missing one has, or whether it has served since.

**Fix.** They still wait, as after the loss of two disks, and serve as soon as the third returns. Each now names the other branch and the way out, `node detach`, which the manual describes.

**Not built.** After a timeout the outranked node could adopt the other branch and keep its vote. Terms do not say which branch served last, so the server could go back to the older one by itself.

**Cost.** If the third disk is lost too, the server is down until its operator acts, and that loses the unmirrored writes of one branch.

**Test.** `TestNodesOfTwoBranchesWithoutAMajorityNameTheCause` in `internal/node`.
