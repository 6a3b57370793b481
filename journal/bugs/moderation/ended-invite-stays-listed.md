# An invitation outlasted its withdrawal or revocation

**Found by** a model acting as tester.

**How it showed.** The inviter's server had left the room. The invitation stayed listed if a concurrent demotion revoked the invite, or if the withdrawal arrived first. A withdrawal that a demotion revoked hid an open invite.

**Cause.** Only a kick announced a withdrawal, and the user's server applied it once to the copy that it then had.

**Fix.** Each server with a moderator derives the withdrawal from its state. The user's server stores it, and hides that ID while it exists.

**Cost.** One row on each such server and on the user's, for each user and room with a withdrawn invite.

**Test.** `TestInvitationEndsAfterItsServerHasLeft`, `TestRevokedWithdrawalHidesNoInvitation`.
