# A ring was reported as delivered and never shown

**Found by** a model acting as tester.

**How it showed.** An invitee declined while the room's server was down. Later rings had `is_delivered`, and no device rang.

**Cause.** A ring was listed only with an open invitation.

**Fix.** An invitee's ring names its invite and room, and is listed by itself unless that invite is withdrawn.

**Cost.** None.

**Test.** `TestRingFollowsADeclineThatMissedTheRoom`.
