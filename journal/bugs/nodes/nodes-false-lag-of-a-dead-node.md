# A dead node had a false lag

**Found by** a model tester, in the federation view (F6).

**Symptom.** After the leader was killed, it was shown as behind by every commit since the server's first start.

**Cause.** A new leader has no acknowledgement from a node that is down, and `listNodes` took that for an empty log.

**Fix.** It takes that node's last report. A leader that has never heard the node still shows the whole log.

**Test.** `TestNewLeaderReportsTheLagOfADeadNodeFromItsLastReport` fails without the fix.
