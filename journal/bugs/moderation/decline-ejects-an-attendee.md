# Declining an invitation ejected an attendee

**Found by** a model acting as tester.

**How it showed.** An attendee declined to become a member. Its call ended, and the lock then refused it.

**Cause.** The decline was a leave, after which nobody is an attendee.

**Fix.** `DeclineInvitation` only closes the notice of a user who is present, kept by the lock or admitted.

**Cost.** That invite stays open in the room.

**Test.** `TestDeclinedInvitationKeepsAnAttendee`.
