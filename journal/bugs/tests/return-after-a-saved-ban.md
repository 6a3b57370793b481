# The checker excused a return after a ban had succeeded

**Found by** a model that reviewed the changes of the checker.

**How it showed.** By reading. If a disk loss preceded a ban's first success, `mayHaveLostBan` excused the member's return for 10 s after that success, also on the banning server.

**Cause.** It used the catch-up allowance, which the promises give to a new path and not to a success. Release 0.4's checker excused the loss of any unmirrored ban for good, also for a device whose own server had kept its disk. The latter had stayed.

**Fix.** The excuse ends with the success on the banning server, and after P1's 5 s on a settled one. A device has the 5 s that a frame may take. The server that shows the member must have lost its own disk.
A ban that has succeeded is still excused if its server and its write quorum all lose their disks, since P1 needs one copy to survive.

**Cost.** None.

**Test.** `TestLostBanExcusesNoReturnAfterItsRepetitionHasSucceeded`. Four of its seven cases fail without the fix.
