# A stolen key signed room events after its rotation

**Found** in a review of the threat model, and shown by a test of three engines. A thief had a moderator's server's retired key, and a listed server passed on an unban under it. Every server
lifted the ban.

**Cause.** Every listed key verified events, because no trusted clock says when one was signed.

**Fix.** After a rotation, the server writes a [key retirement](../docs/rooms.md#retired-keys) to each of its rooms. Its ancestors stay valid, and every other control event under the old key is
rejected or dropped. This is the last design of [the earlier comparison](hostile-servers.md#signing-with-a-retired-or-revoked-key-k21), whose objections have these answers:

| Objection | Answer |
| --- | --- |
| The resolution would read the directory | Only the auth rule of the retirement does, and only for the order of two keys, which no edit changes. A link sends a directory ahead of the events that need it |
| It must be written to every room | A scan loads 50 stored rooms a second, and a row records its end |
| It would revoke acknowledged events that return later | It waits while the room has evidence of lost events. An event also counts if any retirement of its key descends from it, so a second one from an old disk revokes no history |
| A revoked server has no key to sign it | This stands. Rotate first |

**Failed attempts.**

- The first wait ended at a peer's summary, before the fetch of the events that it named. A backup that was restored together with a rotation then lost a later ban. It now waits for the offers too.
- One event that retires every earlier key, by its index in the directory. `replace-authority` can reorder keys, and an honest key's history would then fall to an older retirement. Each event names one key.
- Checking the order with the signature. After such a reordering a stored event would close links, as in [an earlier bug](operator-replace-authority.md). A rejected event closes none.
- A thief can give the server more than 64 heads with lower IDs, which would keep the retirement out of the resolution. Retirements are therefore always resolved.

**Cost.** A rotation loads each stored room of that server once, there and on its peers, and a room stays loaded while one of its servers is unreachable. The server writes one event for each of its
retired keys to each room, also to those that it enters later, and upgrades those of version 2. Merging a concurrent retirement decides the whole room again. A node of the graph has 104 bytes instead of 96.
A malicious server with a rotated key can revoke its own users' earlier events, such as invites, by a backdated retirement.

**Tests.** `internal/core/key_retirement_test.go`, of which each test fails without the retirement, and `internal/room/retirement_test.go`, which compares 1,000 seeded graphs with a rule written
apart from the resolver, in two orders and through a snapshot.

## What remains

[The known issue](../test/known-issues/revoked-key-signs-events/README.md) is a room without the retirement. Take two runs, in both of which server `m` shows an event under the key of a silent server `c`.
In one, `c` signed and acknowledged it, and reached only an honest `m`. In the other, a thief signed it later. A third server sees the same bytes in both. P3 requires the event in the first run, so only
`c` can tell them apart.

| Case | Why no retirement helps |
| --- | --- |
| The server is revoked, or has not run since the rotation | It writes none. One by the creator's server would revoke the acknowledged bans that this server has yet to receive, and a wait for all servers of the room is a wait for `m`. A moderator can make that choice, by a demotion |
| The room has version 2 | Release 0.2 cannot decode the event, and would resolve the room differently. Only a server with a member can upgrade it |
| The thief's events reached the server first, or it was never in the room | They look like events that it has lost with a disk, and become ancestors. A malicious server can prolong this by offering such events, and the log names it |
| Every server that its copy names has left the room too | The retirement reaches the room when one of them returns |
| The thief exceeds the server's quota before another server has built on the retirement | The suspension removes the retirement from the graph |

Call events under a retired key still verify. They can end that server's memberships or falsify its history, but media keys go only to the holder of the current key. An honest event is revoked only if
its server lost it without a mirror and without any evidence, rotated its key before the event returned, and did not hear the event's holder within the room's catch-up.
