# A device that a lifted ban had removed was told of a kick

**Found by** a model acting as tester, beside [another bug](../nodes/failover-join-precedes-a-lifted-ban.md).

**How it showed.** A user was banned and unbanned before its device learned of the ban. The device got `DENIAL_CAUSE_KICKED`, with the sender and the reason of the unban.

**Cause.** An unban and a kick both set the membership `LEAVE` in another user's name, and the denial looked no further.

**Fix.** The denial names the ban that the unban replaced, which is what a connected device gets. A new join is still refused as banned only while the ban is in force.

**Test.** `TestDeviceLearnsOfABanThatWasLiftedWhileItWasOffline`.
