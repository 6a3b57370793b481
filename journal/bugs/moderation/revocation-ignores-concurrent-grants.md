# A lock dropped an invited user's join, and two promotions a valid ban

**Found by** a model tester, on real servers with a cut of 2 s, in a room of version 3.

**How it showed.** A moderator invited a user and locked the room, while that user joined on the other side. The heal ended the user's call. In the second case the creator raised a
moderator to 100 and then a member to 50, while the moderator banned that member. The heal dropped the ban. No serial order of the requests gives either result.

**Cause.** A revoker was tested against the other auth events of its victim, one value at a time. That can be a state that no server ever had.

**Fix.** A revoker is outweighed if the concurrent events of the opposite key end in a value that permits the victim: the user's invite for a lock, and the other user's level for a level.
An invite therefore reopens the decision on its target's concurrent joins.

**Regression.** A second tester made a kick wait for its target's self-demotion, which the kick would revoke. The cycle dropped the self-demotion, and then the kick too.
An event now ignores a grant for which it waits in a cycle. Ignoring all its grants was wrong too: a third tester let a moderator evade a ban by stepping down.

**Rejected.** Reading the other values at the revoker's parents. A lock followed by an invite would still have dropped the join, although a lock followed by an unlock does not.

**Cost.** It changes the resolution of version 3, which no release has.

**Test.** Nine cases of `TestConcurrentEventsOfVersion3`, of which six failed before their fix. `expectRevocations` required the old result, so it now skips an event that a concurrent grant permits.
With 12,000 seeds instead of 1,000 the upgrade's property test passed. The other stopped at seed 4750, also without the fix: its model forbade setting a level to its present value, which the rules permit.
The model now permits that, so the generator draws it too. Seed 14994 then showed a second error of the model: it required a level to revoke a ban, although that level had lost to a lower one that the ban's sender had seen.
