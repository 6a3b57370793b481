# A device adds its own expired membership

**Found by** a model acting as tester: two devices in `peak-faults`, 7 and 12 s after their leases had fired on a congested server (P3).

**Cause,** from the code, since the run kept no frames. After a late first snapshot, a device holds its own entry back until a recent frame. The notice of an expired lease can wait for the packet budget, while the answer
to a keep-alive never waits, and precedes the notice in their frame. That answer is an empty delta, which the SDKs took for proof of the membership.

**Fix.** Only a delta with confirmations releases the entry, in both SDKs. It costs nothing, since a late frame already causes a keep-alive.

**Tests.** `TestAnswerWithoutConfirmationsShowsNoHeldOwnMembership`, and "a late first snapshot lists the own membership only if it lasts".
