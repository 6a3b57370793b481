# A closing error made a paused device add a member that had left

**Found by** a model acting as tester, with two real servers and `rollcall join`. It was a gap in [an earlier fix](../keys/paused-write-adds-a-leaver.md#two-further-gaps).

**How it showed.** A paused device was sent an addition and one more frame. Its server paused for 6.5 s, the added member left, and the server got SIGTERM as it resumed. The device then listed that member, 6.8 s after the leave (P3).

**Cause.** The last messages of a connection repeated the stamp of the previous frame only if that frame added a member. Otherwise they had a recent stamp, which ended the device's wait although the server had not caught up.

**Fix.** They repeat the stamp of the previous frame of any kind. In the tester's script 0 of 8 devices add the member, instead of 8.

**Cost.** A closing error looks older than it is, by the time since the previous frame. Firefox can take that for a long round trip, and send one request to the node that it dials next.

**Not covered.** A stale replica still answers keep-alives if the socket took the addition in time. By the code, such an answer ends the wait of a device that was paused. That was not reproduced.

**Tests.** `TestClosingErrorRepeatsTheStampOfAFrameWithoutCreationTime` and `TestLastFrameAfterAPauseIsNoNewerThanThePreviousFrame`.
