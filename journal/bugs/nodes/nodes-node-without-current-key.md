# A node that missed a key rotation was ready, and cut the server off when elected

**Found by** a model tester, who rotated the key while one of three nodes was down.

**Symptom.** Every check passed. Once that node led, the server had no link and no mirror.

**Cause.** The key file was compared with the directory only at the start of the process, and the newer directory arrived afterwards.

**Fix.** `watchSigningKey` compares them continuously, and a missing key is a [problem](nodes-leader-read-stall.md) of the node. It still votes. It may win an election, because
its log may be the longest, and then hands over before it serves. If no node has the key, one leads and all stay ready, as a single server does.

**Cost.** `rollcall node list` has a further column.

**Test.** `TestNodeWithoutTheCurrentKeyDoesNotLead` fails without the fix.

**Review.** Another model found that test weaker than the tester's script: its node is up during the rotation, there is one failover, and nothing asserts who leads.
`TestNodeThatMissedAKeyRotationNeverServesAsLeader` keeps the node down during the rotation, and checks the leader after each of 20 failovers.
