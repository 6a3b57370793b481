# A refused request made an attendee a member

**Found by** a model acting as tester.

**How it showed.** An attendee invited a joined user, got `FORBIDDEN`, and was then a member of the locked room.

**Cause.** The attendee's join was committed before its event was authorised.

**Fix.** The auth rules first judge the event as if the sender were joined.

**Cost.** One more authorisation for an attendee's first event. A quota that ends between the two events can still leave the join.

**Test.** `TestRefusedRequestOfAnAttendeeWritesNothing`.
