# A second end of the call returned a member to a third server's roster

**Found by** a model tester, on three real servers.

**How it showed.** A moderator ended the call twice within a second, while the link between two other servers stalled. One of them listed the other's removed member again for 2.6 s, and a
new joiner sealed its key for that member.

**Cause.** The second end replaces the first in the state. It named only the memberships that its own server still had. [Removals of one user](second-removal-readmits-device.md) repeated the earlier ones, and ends of the call did not.

**Fix.** Both repeat the latest 1,024 memberships of the event that they replace. For two minutes they repeat all that fit in an event, so that a town hall is covered. After that the entries have expired everywhere.

**Rejected.** Always repeating all: every end of a long-lived hall's call would grow to 160 KB.

**Cost.** Up to 8 KB more in each end of a call. A moderator's server of release 0.2 still omits them.

**Test.** `TestSecondEndOfTheCallReturnsNoMemberToAServerWithoutItsLeave`.
