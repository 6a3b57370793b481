# A kick and its target's join in one batch ended no membership

**Found by** a model tester, on real servers, in 10 to 40 of 100 kicks that raced a `JoinRoom` of a public room. The receipt counted an ended membership, but the device stayed in the call and decrypted frames.

**Cause.** Only the seal of a batch commits the leaves of excluded memberships, and it reads the state at that time. A suspension with its reinstatement had the same gap.

**Fix.** A join of a room and a change of an access rule first commit the leaves of that user's excluded memberships. The repetition of a dropped join does not, since it keeps the devices in the call.

**Test.** `TestExclusionThatIsReversedInItsBatchEndsTheMembership`.
