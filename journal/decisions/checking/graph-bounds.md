# Bounds on one origin's control graph

Two findings of the [security review](security-review.md). Events beyond 64 heads of an origin stayed out
of the graph in order of arrival, so honest servers differed. Nothing but a rate bounded the graph's size.

No bound can be both independent of order and final. Two servers can each admit a different full set, and
one of them must give way when they meet. The choice is what to undo, and how often.

## Heads

| Option | Result |
| --- | --- |
| Keep the events with the lowest IDs in the graph | Each displaced event needs a rebuild |
| Penalise an origin that has more than 64 heads | The count falls again after a merge, so whether a server saw it depends on order |
| Add every event, and resolve the 64 heads with the lowest IDs | Chosen. An event's own state depends only on its parents, so nothing is removed |

That alone would let an origin hide a ban below an unresolved head. So each other origin's deepest event
is resolved too, and a server always builds on its own deepest event. With either rule removed, a test
in `internal/room/heads_test.go` loses the ban. The first version of that test passed without the second
rule, and was replaced.

## Size

| Option | Result |
| --- | --- |
| Refuse events beyond a count | Depends on order of arrival |
| Limit sequence numbers | Deterministic, but bounds neither streams nor events under one number |
| Keep the first events in a canonical order | The origin can force a rebuild with each event |
| Suspend the origin once its events exceed a quota | Chosen. More events never undo it, so there is one rebuild |

The quota began at 262,144 units, and was halved because a room loads under the mutex. A room of 2,000
users on 25 servers has about 80 joins for each server. Three runs of
`go test -run '^$' -bench AtTheQuota -benchtime 1x -count 3 ./internal/engine`, at a load average above 200:

| 131,072 joins of one origin | Load | Load after one more, which is also the rebuild |
| --- | --- | --- |
| In a chain | 0.65 to 0.81 s | 0.53 to 0.64 s |
| All at one parent | 1.44 to 1.56 s | 0.48 to 0.55 s |

A quota lets a user harm their own server, so that server refuses one user early and keeps a reserve for
moderation. 24 accounts together can still use up its share for room joins in one room.

## Waiting events

Their charge now outlives the unloading of a room, and such a room is loaded at the next start. Exempting
events that a third server relays would have let honest servers hold the same ones. It was rejected, since
one origin could then fill 32 MiB of every server's memory once for each honest server.

## Entry after a suspension

The agreement test failed in about 1 of 10 runs. The first guess, an entry that waits for unreachable
marks, was wrong: a trace showed that it ended too early. Streams are sent by incarnation after a
restart, so an entrant could reach a suspended creator's quota before it had the join rules. It skipped
that origin's marks, and answered `FORBIDDEN` from a graph of only the create event. Such a graph also
counted as a current copy of an empty room, so a second join was refused without an entry.

| Option | Result |
| --- | --- |
| Wait until no parent is missing | Not built: one withheld parent would block every entry |
| Wait until an answer brings no progress | Not built: an answer in flight can precede the requested parents |
| Wait for parents until the entry's timeout, then proceed if the graph authorises the join | Chosen. A withheld parent costs an entrant 6 s, and only in a room with a suspended origin |
