# An edge with outboxes that hold state

## Problem

The engine encoded a message for each device as each event happened, and the gateway queued it. A slow connection or a slow host therefore built a
backlog, and each reconnection cost a snapshot and a repeat of the unconfirmed keys. All of it ran under the engine's mutex, so it could not move to another node.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does an outbox hold? | A roster version and the unacknowledged keys. The frame is encoded at the write. | Encoded messages with a merge step: a confirmation could then overtake a removal. |
| How does the edge know that a key is urgent? | It derives that: the sender or the recipient is under 2 s old. | A purpose field in each bundle. Older SDKs lack it, so the derivation is needed anyway, and a client could lie. |
| Are superseded keys dropped? | No. At 4 MiB all are, and the device gets a snapshot. | One key for each generation: it needs an index for each pair of devices, and the cap holds three rotations of the largest call. |
| When is a delivery report due? | A room numbers its bundles, and each outbox knows its oldest unacknowledged one. | A set of awaited recipients for each bundle: 4 million entries in a hall's rotation. |
| How are frames and handshakes scheduled? | On semaphores of about `GOMAXPROCS`. | Leaving it to the scheduler: after a restart each step of the core waited behind thousands of runnable readers. |

The rejected options were reasoned about, except the last.

## Resume by difference against snapshots

`busy-hour-small` for 125 s under a limit of 10,000 packets a second. Half of all devices lose their connections within 5 s, and return 2 s later. Each run had a
machine of 8 cores. The snapshot build ignores `roster_version`. No run had a violation.

| Server 0, seeds 241 and 242 | Difference | Snapshots |
| --- | --- | --- |
| Resumes | 1,533; 2,032 | The same |
| Key requests | 41; 60 | 78,753; 151,015 |
| Bytes to devices in the run | 115; 210 MB | 139; 259 MB |
| Packets in the run | 531,000; 710,000 | 537,000; 715,000 |
| Slowest join of an assembly | 0.8; 3.5 s | 0.9; 6.1 s |

A difference saves 16 to 24 KB and 50 to 75 key requests for each resume. I expected it to save packets too. It saves 1%, because loopback has
segments of 64 KB and the outboxes merge the answers to those requests. At an MTU of 1,500 those bytes would be 11 to 17 packets for each resume.

## Threads

The [governor](../speed/thread-wake-ups.md) halved the threads while its probe was on time. On 46 machines, `peak` for 125 s with one seed, back to back:

| Threads | Hall, join p99 | Meetings, join p99 | Server cores |
| --- | --- | --- | --- |
| By the governor | 1,925 ms | 1,155 ms | 11.5 |
| All | 520 ms | 315 ms | 14.8 |

A hall's round is a burst of 2,000 writes, and is over before a probe every 37 ms notices it. The governor now only starts collections. Both rows include
machines whose host took up to a third of their CPU time.

## Wrong guesses

- **"A key follows its sender's entry."** Keys no longer pass the core, so a local key can overtake the commit of either member. It is now held for up to 10 s.
- **"A second `Join` can replace a parked one silently."** The first connection then waited for ever. It now gets an answer.
- **"Every key request deserves an answer."** After a pause of 45 s, the sockets held thousands whose devices had asked again since. Those over 10 s old are dropped.
- **"A hop into the event loop is free."** It costs its caller a pass of the scheduler, which takes milliseconds while devices reconnect. A restore made one hop for each record, and took
  6.3 s for 32,000. A new leader made one for each room, and took 40 s for 12,500 on 4 cores. Both now work in groups.
- **"A hang-up can wait 950 ms."** A sender takes 500 ms without a removal for the end of a wave of leaves, so `leave-storm` rotated in the middle: 1.27 million deliveries
  instead of 249,500. Senders now get removals within 350 ms: 397,000 and 448,000.
