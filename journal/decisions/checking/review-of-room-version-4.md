# Review of room version 4, attendees and key retirement

A model that wrote none of this code reviewed it with in-process tests. Each finding has a test that failed without its fix.

| Finding | Fix |
| --- | --- |
| A server could have a shown entry of its server user. That user stays joined after a lock and a ban of each of its attendees | The roster excludes that entry in version 4 |
| A lock within a minute of a restart locked out the attendees who had just left | The lock also reads the ends of the stored call streams |
| A server that had just entered counted each fetched leave as recent, so its lock kept an attendee who had left an hour before | Only the leave of a shown entry is dated by its arrival. Any other is dated by its origin's wall clock |
| A lock kept a removed attendee who had reloaded in the minute before it | A departure does not count for a user whom a moderator has recently removed |
| `GetRoom` hid a member with the ID of a server user in a room of version 3, where it is an ordinary member | It is hidden only in version 4 |

The failure of `TestLockKeepsTheFirstAttendeesThatFitInAnEvent` was deterministic. The call limit had risen to 24,000 and a lock fitted 23,677, until its hashes were shortened.

## Not refuted

- A lock at the first moment after a downtime keeps those who joined during it. A later lock revokes a join that is backdated to an earlier lock.
- The moderation and misbehaviour tests pass in version 4, and now run there too. The proof tests passed once with members in version 4, except `TestBanAppliesDuringItsOwnResolution`:
  its ban applies, but its resolution is not slow, presumably because `invite_level` rejects its chain of invites.
- By reading only: no event of version 4 is sent to release 0.3, and the index by user has an attendee's stays.
- The driver's final comparison through `GetRoomRoster` uses the same `readRoster` as a member's request, so it compares as much. It no longer tests a member's permission to read.
- The two simulation tests of version 3 read the room as a user who is not in the call, which an attendee cannot. Their assertions are unchanged, but neither covers attendees.

## What remains

- After a restart or a fetch, an origin whose wall clock is behind by over a minute loses its recent leavers from a lock. One that is ahead has earlier ones kept.
- A retirement needs only a rotated key, not a reported theft, and a sender with any membership. So the server of a banned former moderator can revoke that user's bans, locks and
  invites under its earlier key. A retirement [now needs the report](../roster/key-retirement.md).
- No test ran the pages, the SFU guide, the recorder or the recipes of release 0.3.
