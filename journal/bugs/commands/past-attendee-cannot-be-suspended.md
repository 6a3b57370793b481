# A past attendee could not be suspended beside a member in another case

**Found by** a model acting as tester.

**How it showed.** `user suspend @Kim:a.test` was refused as a misspelling of the member `@kim`, although `@Kim` had attended a call (O5). Other past attendees were reported as unknown.

**Cause.** Only members and users in a call counted as known.

**Fix.** So does a user with a stay in the index of users' events.

**Cost.** Up to 256 reads on the event loop, and usually one, for each spelling that is in no room.

**Test.** `TestPastAttendeeCanBeSuspendedBesideAMemberInAnotherCase`.
