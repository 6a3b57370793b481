# Recovery for each membership

## Problem

A renewal said that every entry of a server holds a running lease. One overdue lease therefore stopped all renewals until the grace period
ended, and a restarted server was unready for as long. A pause of 4 s with one vanished device muted 51 of 73 senders, in other calls too.
Convergence after a restart took 8.6 to 9.2 s of P3's 10. The [short-outage proof and the tracking of arriving connections](resume-storm.md) existed
only to make that wait shorter or cheaper.

## Design

A membership without a running lease is *absent*. Its server names it to the servers of its room, and sends partial renewals meanwhile.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where do the names travel? | In one message for each room, when they change, and in summaries. A return waits up to 1 s, unless it is the room's last. | In each renewal: 144 KB for 18,000 devices, behind every batch. |
| What does a partial renewal do to expiry? | Nothing. The other entries are only exempt while it is under 5 s old. | A second date for the whole server: after a pause of 45 s, nobody would return before the last device. A date for each entry: a server that gets only forwarded renewals would expire them up to an outage earlier (P3). |
| When does an unresumed member move to the origin that is never confirmed? | Its room first holds the confirmation of all its local members, for up to 5 s. | At once: each of 18,000 members would change twice on every device of its call, and an older SDK needs a snapshot for that. |
| When does an absent member get its leave? | After 9 s, plus 10 ms for each first resume, up to 5 s after the last. | After a whole lease: servers can disagree on an absent member until then, and P3 allows 10 s. After 7 s: without tracking connections, that evicts a device with a late path and a round trip of 1 s. |
| What about a peer that ignores partial renewals? | A renewal says whether its sender accepts them. With such a peer the period ends 2 s earlier, as it used to. | Full renewals that leave out the affected rooms: the peer would return them, and so misdate the absent members. |

The rule for the leave needs no knowledge of connections, because waiting no longer costs the other calls anything. A crash loop extends
nobody's stay, since the TTL counts from the last full renewal.

The [model](../../../model/README.md) has the new rules, a lost hang-up and P6. I wrote the code first and the model second; it found no further counterexample.

## Results

`missing-device` in the simulation, with its pause of 7 s and its crash of 3 s, before its wipe was added. One seed; about 51,000 frames.

| Device round trip | Withheld frames before | After | Convergence before | After |
| --- | --- | --- | --- | --- |
| 0 | 419 | 0 | 7.0 s | under 3 s |
| 60 ms | 457 | 0 | 7.0 s | under 3 s |
| 300 ms | 620 | 0 | 7.0 s | under 3 s |

In a call of four senders whose server crashes for 3 s while a device of another call is missing, the members received 6 keys before, and none now.
The hold was not timed separately.

On real processes, on a busy machine. Every run had no violation.

| Scenario | Device round trip | Seeds | Convergence, p99 and max |
| --- | --- | --- | --- |
| `missing-device`: no frame withheld | 0 | 7103 | 0.5 and 0.5 s |
| `faults` | 0 | 7103 | 4.7 and 9.6 s |
| `faults` | 300 ms | 7102, 7103 | 4.4 and 9.6 to 9.7 s |
| `faults-hall` | 0; 300 ms | 7103; 7102, 7103 | 6.5 to 6.6 s |

With seed 7103, each sample above 5 s ends within 1.6 s of the end of another, later fault: at 90 and 180 s in `faults`, and at 130 s in `faults-hall`. The checker charges
a member's return to every heal of the 10 s before it. With seed 7102, with the second guess below, four calls took 8.6 to 9.1 s after a pause or a restart; I did not trace them.
With seed 7101 and the first of those guesses, the p99 was 8.3 s in `faults` and 9.0 s in `faults-hall`.

## Wrong guesses

The hard part was what the home server's own API shows of a member that has not resumed. It used to show nothing at all until then.

| Guess | Counterexample |
| --- | --- |
| List it if the log is intact. | A hang-up in a room on one server was lost in an undetectable rollback, and the member returned (1 of 600 schedules). After a wipe, the home server omitted members that its peers showed, for 9 s. |
| List it if another server of the room has been heard. | That server had the leave, but a slow link had yet to fetch it. It must also have no own event to return, and must have outlived the outage. |
| Another server that has outlived the outage shows all of the room's members. | After a wipe, the mirrors had a join that no server of the room had shown, and nobody had its leave (low-threshold seed 14022). A peer's first summary now names the restarted server's memberships that it shows, at 8 bytes each, and the API lists only those. Stream positions would not do: a peer can hold a join that no fresh renewal has admitted. |
| The first response of a watch can simply omit it. | The checker took that for a leave, and so would an SFU. The response now names such members, and the stream reports their leaves. |
| A server that gets partial renewals needs no forwarded ones. | A restarted peer lacked an absent member that a third server showed, for 13 s of the origin's crash loop. |
| The checker can stay as it is. | It took a listing after a wipe as proof that the membership would go on. It now takes the device's next roster. |

## Not solved

- Once a crash loop had gone on for 35 s with a device missing, each start hid the other members on the peers until they resumed. Each entry [now has its own date](../../bugs/recovery/outage-after-a-crash-loop.md).
- While a server shares a room with one of the first release, a device with a late path needs a round trip of under about 400 ms. Tracking connections had allowed 1 s, and a [resume mark does again](../../bugs/upgrades/distant-device-beside-an-old-peer.md).

## A pause between a seal and its release

Simulation seed 5400077, with a device round trip of 300 ms, paused a server for 50 s just after it had sealed two remote joins. On waking it
released them, and `WatchRosters` added members that had left 16 s before. An fsync of 10 s does the same. Dating a change at its seal would only
have hidden this from the checker, while an SFU admits whoever the stream adds. A stream now ends with `UNAVAILABLE` if an addition is released 3 s or
more after its seal, and the next stream begins after the catch-up. Devices still get the late addition, with the confirmation of its seal.

The first response of a stream lacked that check. Multi-disk seed 7310890 paused a server for 75 s between reading and releasing it, and it now has the same one.

## A forwarded renewal of an earlier run

A ledger took the renewal of any incarnation that was new to it for the latest. In multi-disk seed 7310346, a restarted server thus replaced the renewal of the
origin's second run with one of its first, from a server that had been cut off. It forwarded that back, so the other server expired the members 21 s before it did (P3).
Between incarnations, the credited time now decides.

## What each reader sees of an absent membership

| An absent membership | After a stall | After a start |
| --- | --- | --- |
| Keys | Gets them | Gets none, since the disk may have lost its leave. Its call's local members wait for it, for up to 5 s from the start or until one has had no confirmation for 11 s. So a short crash rotates no key |
| Other servers | Show it until 35 s after the last full renewal, so a crash loop extends nobody's stay | The same |
| The home server's API | The same | The same, if another server of the room returns that renewal, shows that membership and has no lost event to return. Otherwise a read of the roster waits until 3 s after the start, and then omits it |
| The home server's devices | Keep it as long as other servers do, and for at least 9 s | The same |

A device that has had no answer for 16 s rejoins if the server has [evidence of a disk loss](../../../internal/core/README.md#after-a-disk-loss).
The resume of a membership that the disk lacks waits for a late mirror until 8 s after the start.
