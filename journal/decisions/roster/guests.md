# Guests, knocks and admissions

A resident needed an account, and minting one needs the key that can impersonate anyone. A weekly hall must also admit 100,000 guests without getting slower.

## Where an admission lives

| Option | Why not |
| --- | --- |
| An invite | Permanent. One moderator's quota is 2,048 once the room is busy |
| A grant in the moderator's call stream, like the floor | Not built. Each is in the checkpoint until it expires: even as 8-byte hashes, 100,000 past guests are 800 KB, or 1.9 s at 3.3 Mbit/s. Its expiry would remove guests who are present, and it does not reach a server outside an invite-only room |
| Only on the device, and sent in each Join | Not built. It stores nothing, but every client must keep it through reloads, and a second device of an account lacks it |
| **Stored by the home server, and carried by the entry** | Chosen |

An entry that carries its admission needs no order of arrival, and the admission leaves the checkpoint with it. The floor cannot work this way, since it must be revocable without the home server. A guest's ban has that
need, so it is a grant, and 12 hours suffice because no earlier admission lasts longer.

Only an admission through a lock is signed. In a public room a hostile server can enter under any account, so a signature would prove nothing. Signing is the difference between the public and locked rows below.

The signature is checked lazily in the event loop, and a bad one only hides the entry. Checking it with the event's own signature would be off the loop, but release 0.3 relays an entry with any such field in a room of
version 3, and its link would then be closed for good. The cost is one verification for each such entry of another server, also after a load.

A lock is named by its salt, and not by its event ID, so that a repeated request keeps those who were admitted through it. An empty lock therefore has a salt too.

## Knocks

A knock is a long poll with a lease, and no device session. It so reuses the API's failover, and cannot be sent a key. Moderators' servers hold soft copies. Updates are paced at 128 changes in 100 ms, because a whole waiting room is about 2 MB on the
lane that carries renewals. Moderators poll a versioned list: deltas would save bytes, and need a stream, a slow-reader rule and a resume.

A server outside an invite-only room learns nothing of it before an admission. Its refused bootstrap tells it that the user may knock, and the moderator's server then invites its server user once.

## Figures

`BenchmarkAdmitKnocks` in `test`: two processes on loopback, 11 cores, each guest in a long poll, and the moderator on the other server. Milliseconds, in three runs.

| Room | Knocks | `AdmitKnocks` | Until the last guest knows | `ListKnocks` of all | Slowest update in the call, from the first redemption on |
| --- | --- | --- | --- | --- | --- |
| Public | 2,000 | 53, 42, 45 | 166, 111, 107 | 12, 7, 9 | 45, 17, 19 |
| Public | 20,000 | 479, 538, 561 | 1,173, 1,224, 1,189 | 53, 58, 57 | 48, 39, 79 |
| Locked | 2,000 | 227, 226, 213 | 297, 295, 279 | 8, 7, 5 | 17, 16, 17 |
| Locked | 20,000 | 2,225, 2,404, 2,521 | 2,285, 2,483, 2,612 | 65, 68, 75 | 35, 61, 94 |

Behind a lock, one core signs and one verifies, in turns. That was not optimised.

`TestFirstJoinOfAServerAfterManyPastGuests`, in simulated time at 3.3 Mbit/s and a round trip of 40 ms, with no end of the call in between: 160 ms with 2,000, 15,000 and 200,000 past attendees, half of them guests whom one chair admitted. Nobody was refused.
Simulated time counts no computation. The largest run (`-past-guest-count 100000`) takes 21 minutes and 8 GB.

## What failed

- The rows had upper-case prefixes, which are local to a node, so a wiped node lacked links and admissions. The stage's schedules found the same mistake in other rows.
- A waiting room compared the room's gate only at ticks, and its zero value equals the rule `direct`. A knock just before that change then waited for its poll to end.
- The Go SDK retried an untrusted certificate for ever, like any failure of the transport.
- Both SDKs probe a node every second beside a pending request, which a waiting room would multiply. A knock has a timeout of 15 s instead, and so notices a silent node that much later.
- Limits for one user bound nothing when a link gives any number of IDs. Redemptions, knocks and leaves without a join have limits for a link or the server, and a guest's write epochs are ignored.
