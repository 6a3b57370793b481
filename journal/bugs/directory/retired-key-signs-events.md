Superseded by [key-retirement](../../decisions/roster/key-retirement.md).

# A stolen key signs room events after its rotation

**Found** in a review of the threat model, and shown by a test of three engines. A thief has a moderator's server's retired key, and a listed server passes on an unban under it. Every server lifts the ban.

**Cause.** Every listed key verifies events, because no trusted clock says when one was signed.

Commit 7a9e8a1 has an attempt, which was withdrawn.

## The attempt

After a rotation, the server wrote a *retirement* under its new key to each of its rooms of version 3. That event's ancestors stayed valid, and every other control event under the old key was rejected or dropped. A
scan loaded 50 stored rooms a second for it. It waited while the room had evidence of lost events, and an event stayed valid if any retirement of its key descended from it. The thief's unban then failed in loaded,
idle and abandoned rooms, and 1,000 seeded graphs resolved alike in two orders.

A model tester lost an acknowledged ban to it in two ways, on real servers and with no thief:

| Case | Why the ban was revoked |
| --- | --- |
| A server lost its key file and its disk. The only peer with the ban was unreachable when a user entered the room again | The retirement was written once one peer had answered |
| A server was rolled back to before a rotation, and acknowledged a ban while it was cut off | The ban had the old key, and was concurrent with the retirement that a mirror returned |

That is worse than the bug, which needs a thief and a second malicious server.

## Why no such rule is safe

Take two runs, in both of which server `m` shows an event under an old key of server `c`, and `c` does not have it. In one, `c` acknowledged it, reached only an honest `m`, and lost its disk. In the other a thief
signed it. Every server but `m` sees the same bytes in both, `c` included. P1 requires the event in the first run, so whatever revokes it in the second breaks P1.

A wait for every server of the room would have closed the first case, but not a loss that leaves no evidence, or a holder that entered the room after the copy. It is also a wait for `m`, which can refuse to answer. A revoked
server writes nothing at all.

So only a person can decide that a key was stolen, and that late events under it are to be lost. A moderator does that by a demotion, which in version 3 revokes whatever is signed in that user's name at older parents. A
retirement that an operator requests after a theft would also cover the creator, and could start from that commit. It needs a new room version.

**Review,** by reasoning. The argument holds for a revoked server too, because an honest `m` may have acknowledged a join that depends on the event.

## Rejecting an old key after a new one

That argument does not cover an event under the old key that *descends* from one of its server's events under a newer key. Rejecting those would protect each ban that follows such an event, since an unban must descend from its ban.
A model developer applied the rule to the stores of real servers, and did not build it:

- **Honest servers write such events.** A server rotated its key and wrote a ban. Its machine was rolled back to before the rotation, and its operator then restored the key file. Links read that file at once, so the mirror
  returned the ban. Events keep the previous key until the next reload of the file, within 1 s, so that no due leave waits. In 2 of 4 runs the server wrote 5 and 6 acknowledged bans in that time, under the old key and descending from the new one. The rule would drop them (P1).
  To prevent that, a server would have to write no control event without its current key.
- **Servers can disagree on which key is newer,** by reasoning. A thief of the authority's key rotates a server's key, and writes an event. `replace-authority` then lists the thief's key as retired, and the server's own as current.
  The server's next event is invalid under the thief's directory and valid under the new one. Servers install that one by one, so the room would split.
- **It changes which events are valid,** so it needs a new room version, and protects no room until all servers have upgraded.
- **It leaves the known issue's own case.** There the server has written nothing under its new key. A thief can also name older parents, and so lift any earlier ban.
