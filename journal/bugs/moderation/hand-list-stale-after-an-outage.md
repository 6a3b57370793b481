# After an outage, the chair's list lacked a raised hand

**Found by** a model acting as tester.

**How it showed.** A server of a call with another server's member was down for 40 s. A device with the first hand resumed 4 s after the return, and another member raised a hand before that.
The devices had two hands. The chair's list had one, until the queue changed again. In the simulation, `GiveFloor` without a user passed over the first hand.

**Cause.** `ListHands` omitted a member that had not resumed, but the devices' queue kept its hand. So the resume did not change `queue_version`, on which applications read the list.

**Fix.** `ListHands` fails as `UNAVAILABLE` while devices have a hand that it would omit. So does `GiveFloor` without a user, if that hand is before the first listed one.
The check also covers the entries of other servers that a starting server retains for its devices, which no test shows.

**Cost.** If that device never returns, both requests fail until the server stops waiting for it, which was after 9 s.

**Test.** `TestQueueWaitsForAHandWhoseDeviceHasNotResumed`.
