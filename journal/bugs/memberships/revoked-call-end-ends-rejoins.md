# A revoked end of a call ended later rejoins

**Found by** a model tester, as a lead from the code, and reproduced in a test of the core. A moderator ended the call while a demotion was cut off. Devices joined afterwards, and their leases expired. At the heal the end was revoked, and
their automatic rejoins ended with `CALL_ENDED`, also those that were in the call already.

**Cause.** An `Expiry` has the XOR of the ends that the state had, and any change of it counted as a new end.

**Fix.** A change counts only if it is not explained by moderators' later ends having left the state. The stored digest is unchanged.

**Cost.** Up to about 1,024 candidate digests for a rejoin whose digest differs. Beyond that, a revoked end counted as an end, until a rejoin was also ordered by its membership's control parents.

**Tests.** `TestRevokedEndOfACallForbidsNoLaterRejoin` and `TestManyRevokedEndsOfACallForbidNoRejoin`.
