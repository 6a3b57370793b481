# An admitted account could not be kicked, leave, moderate or own the room

**Found by** a model acting as tester.

**How it showed.** Behind a lock, a kick of another server's account that had hung up failed as `NOT_FOUND`, and it returned. Its own `LeaveRoom` and, after a promotion, its moderation were refused. A promoted attendee could not become the owner.

**Cause.** The auth rules know no admission, and only the home server stores it. Nothing wrote a promoted attendee's join.

**Fix.** A moderator's server assumes the admission. `LeaveRoom` ends it and hangs up. The promotion or admission of a moderator also invites, and the home server joins a moderator who is in the call. A rule for admissions would have needed a new room version.

**Cost.** One or two control events for each attending moderator. In a locked room, a kick of a mistyped user ID succeeds if that server has attendees.

**Test.** `TestAbsentAdmittedAccountCanBeRemoved`, `TestAdmittedAccountLeavesAndModerates`, `TestPromotedAttendeeCanOwnTheRoom`.
