# A server of release 0.4 that entered a call never listed an unbanned guest

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/restrictions-review.md).

**How it showed.** A guest was banned, unbanned and joined again. A user of release 0.4 then joined, and 12 s later neither listed nor decrypted the guest (P3, P5). Nobody was told.

**Cause.** Only the guest's knock checked the releases in the room.

**Fix.** The guest's server ends the membership when such a server becomes a participant or is rolled back, and refuses the join by that server's name.

**Cost.** The guest must redeem the link again. Each finalisation of a room reads its servers' protocol versions.

**Test.** `TestUnbannedGuestIsRefusedByNameWhenRelease04EntersItsCall`.
