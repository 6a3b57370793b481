# An update failed for good during a removal that was then undone

**Found by** a model tester, in the code. A model developer showed it with three engines.

**How it showed.** A heal delivered a kick, and seconds later the invite that undid it. An `Update` in between got `NOT_IN_CALL`, which is final, although the device had been told of no end and then rejoined.

**Cause.** A provisional removal takes the membership from its session, and parks a resume that the device does not know of. An edge's resume at a new leader is as invisible.

**Fix.** While a session's join or resume is undecided, an `Update` gets `UNAVAILABLE`. Both SDKs repeat it, also after a rejoin, and fail it if the removal stands.

**Cost.** Up to five requests a second from such a device, until the heal ends.

**Test.** `TestUpdateDuringAProvisionalRemovalIsRetryable`.
