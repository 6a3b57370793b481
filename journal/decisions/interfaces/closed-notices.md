# A closed notice stays closed

**Problem.** Testers brought back a declined or erased invitation in three ways, and lost one that followed an erasure. Each path had its own flag or deletion.

**Decision.** A decline, an answer and an erasure write a tombstone with only the notice's ID to the store and the mirrored log. The one function that writes notices checks it, and so does the reader.
An acknowledgement returns the closed IDs of its page, and the announcer closes those too. At an erasure an announcer sends the user's notices again, so it needs no clock to order them.

A withdrawal is no tombstone. It is a stored notice that hides an ID, and follows the state of its announcer.

| Rejected | Why |
| --- | --- |
| Tombstones for withdrawals, the first plan | A concurrent demotion revokes a kick, and the invite is then open and never listed |
| Mirroring `is_closed` | The invite still has an open notice under a second announcer |
| The closed IDs in the erasure request | The tombstone of an earlier decline names no user, so the list would lack it |
| Comparing an invite's timestamp with the erasure's | A slow clock loses a later invitation |
| Permanent tombstones for rings | A server can ring a user who is in a call without limit. They last 4 minutes |
| Repeating a decline until the room has it | It needs a stored user ID, and a ring is shown without it |

**Beside release 0.4.** Its erasures lack `has_closed_notices`, and delete all of a user's notices. It ignores tombstones, so after a rollback it can list an invitation again whose decline missed the room.

**Limits.** A server has one withdrawal for each user and room, for the foreign invites among that user's last 32 member events. An announcer can confirm an erasure just before its second purge.
