# A town hall from the manual alone

The user in this trial was a model, which read the README and `docs/`, and no code until the trial was over. No person and no real phone took part.

## Method

It set up three servers by the operator's guide, one of them the real release 0.3, and later revoked that one and moved to room version 4. It then ran a hall from the
command line, and another from the call page in Chromium, at widths of 1,280 and 375 px: two moderators on two servers, and six guests with only a link. It opened, admitted,
gave the floor, silenced, banned, locked, wrote, rang, transferred, ended and exported, and then held a second meeting in the room. It mistyped flags, names and IDs, used expired,
revoked and truncated links, reloaded in each state, and restarted the guests' server.

As a developer it ran `rollcall demo` (22 s) and `make livekit-example`, and built the example outside the checkout from the packed SDK, with Vite. Video played in both, and in a hall on the call page through `rollcall livekit`. It also called the new commands and TypeScript methods against release 0.3.

## Faults

Nothing stopped the first meeting. The faults were off its main path, and beside release 0.3.

| Fault | Fix |
| --- | --- |
| With a home server of release 0.3, `room end --close` succeeded and left the call open, and `room create --room-version 4` created an older room. `ring_until` is dropped likewise | Both SDKs refuse these three fields by name |
| Release 0.3's answer to a new method of an old service was "404 Not Found" | The error names the method and the release |
| A reload in the waiting room returned to the form, so an admitted guest did not join | The page resumes the wait |
| A resident who tried the link a day early kept a token that could expire during the meeting (found by comparing two pages of the manual) | A stored token needs 12 hours of validity, unless its guest has joined in the last 12 |
| A banned guest was told that a moderator can lift the ban, and the page had no control for it | Moderate lists the guests whom this page has banned |
| After the end of the call, the other moderator had no **Open the call** | A moderator outside the call polls a hall's settings |
| The guide let users with accounts join by the room's ID, and the page had no field for it | My rooms takes an ID or a guest link |
| At 375 px, the control for a link's validity was 27 px wide | The form wraps |
| `guest revoke` refused the URL that `guest link` had printed, and blamed the choice of server | It takes the URL |
| `--public-url` accepted URLs that no guest can use | It has the SDK's check |
| `room list` gave the owner's level as 9007199254740992 | It prints `owner` |

## Dropped fields

A marker in each response would cost no round trip, but reports the problem after the call has ended or the room exists. So the SDKs first call `ListHands` without a room, which release 0.3
lacks and later ones refuse as invalid. That adds one round trip to three rare requests of moderators. The result is not cached, since a server can be rolled back. A program that uses the HTTP API without an SDK still has to check the release itself.

## Not changed

- No server lists a guest's ban, so after a reload, or for another moderator, only `rollcall room unban` lifts it before its 12 hours end.
- A reload lowers a raised hand, as any rejoin does.
- The attendance has no filter for one meeting.
- An invite of a user of release 0.3 to a room of version 4 succeeds. The join is refused by name.
- On a machine with only a loopback interface, the example application shows "joined" and no video in its first 6 s, which is as long as the trial waited.
