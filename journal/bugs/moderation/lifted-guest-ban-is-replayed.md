# A lifted ban of a guest was enforced again

**Found by** a model acting as tester, on real processes.

**How it showed.** Each server that entered a large call reported a readmitted guest as `REMOVED_FROM_ROOM`, and then listed it again. A restored home server ended that membership for good.

**Cause.** The ban and the unban were call events, which apply one by one as history arrives. No entry names a grant as its parent.

**Fix.** They are member events, which every server has before it shows a roster. An unbanned guest is an attendee again, but only with an entry and an admission that follow the ban. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** Two control events. Release 0.4 hides an unbanned guest for good, so its knock fails while such a server is in the room, and names it.

**Tests.** `TestEnteringServerReplaysNoLiftedGuestBan`, `TestUnbanRevivesNoEntryOfAGuest`.
