# An earlier leave of the room refused the rejoin of a lost membership

**Found by** a model tester, on four real servers. For an invited user it was a regression of [the order by control parents](../recovery/expiry-before-a-restored-join.md).

**How it showed.** A user left a room, and later joined its call on an isolated server, which lost its disk. The rejoin got `FORBIDDEN`.

**Cause.** Without the entry there were no control parents, so every exit counted as later.

**Fix.** The user's last own join or leave stands in for them, if it is dated before both the request to join and the server's start. The same server has dated all three.

**Cost.** A kick has the date of another server's clock, which proves nothing. So a kick that no such event follows still forbids the rejoin.

**Test.** `TestEarlierLeaveForbidsNoRejoinOfALostMembership`.
