# A kick that is revoked during a catch-up hides nobody for good

**Suspected by** a model tester. During a room's catch-up, a kick [hides a membership of an earlier run without a leave](../recovery/restore-reapplied-an-old-kick.md), and a demotion can then revoke the kick.

**Ruled out.** The start and the end of an exclusion are both changes of the graph, and each admits the hidden entries again. The member returned on all three servers and on its own device,
also as its server's last user. If the catch-up ends first, the kick is final, and the device is told.

**Test.** `TestKickThatIsRevokedDuringACatchUpLeavesNoHiddenMembership`.
