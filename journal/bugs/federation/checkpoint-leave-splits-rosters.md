# A checkpoint without its history split two rosters, and made one flap

**Found by** a model tester, on real servers.

**How it showed.** After a cut, a server sent one peer a checkpoint and crashed. For 27 s a second peer still listed a member that had hung up, while the first removed and added the dead server's
live member every 2 s.

**Cause.** The first peer hid the entries that it could not serve, assuming that no other server showed any. The second showed the older ones, and each of its forwarded renewals returned them.

**Fix.** The first peer refuses such a renewal, as a restarted server does, and its forwarder then hides the entries too. Refusals now count in rooms of version 2 as well. There they are sent only
for this reason, when the rosters differ already.

**Cost.** The second peer drops the dead server's members after about 7 s instead of 35 s. Release 0.2 ignores the refusal.

**Test.** `TestSurvivorsAgreeAfterACheckpointWithoutItsHistory`.
