# A lobby that knows its room

## Problem

24 of the 2,000 joins of `peak`'s town hall are a server's first, so they set its p99. Each waits for a bootstrap. Every joiner also spends 70 ms of CPU time on
2,000 agreements in Go, and about 150 ms in Chromium. A user looks at a preview for seconds before that, during which `Connect` only opened the connection.

## Polls or a subscription

A subscription must end at a ban, a lock, a suspension, a token's expiry and a key's replacement, and must survive a failover. Each needs a hook and a test, and a missing
one shows names to someone who may not see them. It also needs timers and a retained room in the core and in the edge.

A poll passes the gateway's token check and the core's join check each time, so neither keeps state for a lobby. It costs one pass through the event loop and two
packets every 2 s, and the preview is 2 s old. The interval keeps confirmations within the 6 s that a first key needs. The subscription was not built.

Two things still needed state. A connection whose socket is full gets no roster under a grant older than 1 s. And an edge without members dropped its change
log, so each poll got the whole roster; it now keeps the log for 6 s after a poll.

## The first key needs names

I expected every lobby to send its first bundle with `Join`. But a pairwise key is derived from the recipient's membership ID, and that ID with the public key confirms
a guessed name. So only a lobby that may see names can encrypt ahead. The others compute X25519, and leave HKDF and AES for after the snapshot. In a public
room of version 4 nearly everyone is an attendee, so the setting `lobby_shows_names` decides. The benchmark leaves it off.

A record keyed by the recipient's public key would lift this. It needs a new record kind in every recipient, and cannot apply pins. It would not shorten a join either: the
joiner's key travels one way, whereas the members' keys need a round trip. The gain is one write for each member, and a phone's upload.

## A draft ring

Applying the lobby's roster to the membership's own ring would make the real snapshot a second one. That repeats every key and requests every sender's, and the SDK would
treat lobby members as already checked against late frames. So a separate ring draws generation 1 under the unchanged rules, and the real ring adopts that generation.
A holder that the snapshot lacks freezes it from the time of the lobby's roster, not of the snapshot: a join can take seconds, and a ban may be that old.

`Join` is still answered by a snapshot. A difference from the lobby's version would save about 150 KB in a named lobby. Those bytes travel while the joiner waits for the
members' keys anyway, and they open TCP's window for those keys. This is reasoned, and was not measured with delayed packets.

## Results

The first 5 s of `peak`'s hall in the simulation: 167 joins on 25 linked servers, a round trip of 40 to 50 ms, fsyncs of 1 ms, and free CPU time. Neither side had
[introductions](../speed/cold-join.md). Times are ms.

| Room version | Join | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- |
| 4 | Cold | 63 | 177 | 178 |
| 4 | From a lobby of 5 s | 58 | 60 | 61 |
| 3, first 12 s, random fsyncs | Cold | 63 | 171 | 178 |
| 3, the same | From a lobby | 59 | 160 | 171 |

Version 3 gains little, since a server cannot enter without its user's event.

Chromium on two cores joins 2,000 Go senders (`npm run benchmark:join`), three runs in turns, at a load average of about 40:

| Join | ms | Renderer's CPU time, ms |
| --- | --- | --- |
| Cold | 474, 639, 637 | 698, 833, 788 |
| Lobby without names | 448, 511, 437 | 615, 686, 584 |
| Lobby with names | 339, 499, 335 | 450, 618, 437 |

**The targets of 400 and 200 ms are missed.** The last key arrives after 60 to 140 ms, so the rest is the page's work. Agreeing ahead saves less than I expected. In a loop, the WebCrypto
calls that remain cost about 80 µs for each sender, but the renderer spends 300. The page thread's profile is flat.

| Attempt | Result |
| --- | --- |
| SHA-256 and HKDF from `@noble/hashes`, without promises | 19 to 27 µs for a member's two keys, against 19 to 22 in WebCrypto. A digest takes about 4 µs in both |
| One buffer for each message to a key worker, and batches three times as large where no agreement is due | 1,000 senders, means of 8 runs in turns: 408 ms of CPU time became 400 cold, and 337 became 304 from a lobby. Runs differed by 200 ms, and waiting frames took longer. Not kept |

## What went wrong

The first answer on a server that had just entered came before the other servers' entries, and the page said that nobody was in the call. A lobby now has the waits of `GetRoster`.
