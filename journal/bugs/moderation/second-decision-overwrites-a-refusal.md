# A guest joined just after its refusal

**Found by** a model acting as tester.

**How it showed.** Two moderators of the guest's own server decided at once. Both counted the knock, and the later decision replaced the first.

**Cause.** Only another server's decisions were checked against the knocks when they were stored.

**Fix.** Both paths use one check.

**Cost.** None.

**Test.** `TestOnlyTheFirstDecisionOnAKnockCounts`.
