# A second withdrawal returned an earlier invitation

**Found by** a model acting as tester, on real processes, in a [review](../../decisions/checking/rights-review.md).

**How it showed.** A moderator invited a user and left the room, its server went down, and the owner withdrew the invite. After the same with a moderator of a third server, the first invitation was listed again.

**Cause.** A server has one withdrawal for each user and room, and it hid only the latest foreign invite.

**Fix.** The withdrawal also has the IDs of the earlier ones, among the user's last 32 member events.

**Cost.** Up to 1 KB for such a notice. A user's server of release 0.4 ignores the field, and has closed each withdrawn invite that it had.

**Test.** `TestInvitationEndsAfterItsServerHasLeft`, "withdrawal before that of another server's invite".
