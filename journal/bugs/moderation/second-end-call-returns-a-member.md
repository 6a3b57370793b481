# A second end of the call returned a member to a third server's roster

**Found by** a model tester, on three real servers.

**How it showed.** A moderator ended the call twice within a second, while the link between two other servers stalled. One of them listed the other's removed member again for 2.6 s, and a
new joiner sealed its key for that member.

**Cause.** The second end replaces the first in the state. It named only the memberships that its own server still had. [Removals of one user](../memberships/second-removal-readmits-device.md) repeated the earlier ones, and ends of the call did not.

**Fix.** An end of the call also excludes the memberships of the ends that it replaced, directly or through others. Each server derives that from its graph, whichever release wrote the events.

**Failed attempts.**

- Repeating the memberships in the event: the latest 1,024, and all for two minutes. A second tester ended calls back to back, which used up the server's quota after 525 ends.
- Counting every earlier event of the key. The property test showed that this depends on the order of delivery when one sender's events are concurrent.

**Cost.** 16 bytes of the graph's paged index for each membership that an end has ever named. A server of release 0.2 still lists the member again.

**Test.** `TestSecondEndOfTheCallReturnsNoMemberToAServerWithoutItsLeave`.
