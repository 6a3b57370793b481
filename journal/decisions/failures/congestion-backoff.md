# Recovery from a shortage of packets

## Problem

A server whose host had run short of packets [stayed down](../../bugs/overload/congestion-collapse.md) after the shortage. I reproduced that on real processes with 1,500 devices on one server, which need 1,300 packets a second when quiet.
One limit covered both directions of its ports. It was 1,000 packets a second from 20 to 35 s, and then higher. A *policer* (`nft limit`) drops the excess. A *queue* (`tbf` on an `ifb` device) holds 4,000 packets first, like the tunnel of a virtual machine.

These are the packets a second offered to a policer of 2,300, 30 s after the dip, before the change.

| | SYN or SYN-ACK | Reset, FIN | Bare ACK | Data, with retransmissions |
| --- | --- | --- | --- | --- |
| From devices | 930 | 440 | 460 | 1,680 |
| From the server | 1,130 | 170 | 590 | 1,000 |

Behind the queue, 70% of the delivered packets were SYNs, their answers and the resets of those, since the SDK replaces a dial after 1 s and the round trip was 2.3 s. The server logged no overload for most of that time, as in the run on separate machines.

## Devices

**Invariant.** On a path that keeps delivering late and never promptly, a device dials more rarely than it sends keep-alives.

P6 needs a dial every 0.5 s while nothing arrives, so silence cannot start a backoff. A late answer cannot either, since a slow server causes it. A frame that is old on arrival and a late TCP handshake show the path itself, and the promises do not count
such a device as connected. Each outage's end causes one such event, so the long waits begin at the third. The [exact rules](../../../client/README.md#congestion) are in both SDKs. [The long waits end after 9 s without any packet](../../bugs/sdks/backoff-outlasts-a-power-loss.md). A browser sees no TCP handshake, so one that receives no frame for a minute returns to its usual schedule.

A replaced connection is reset, and the listener repeats a SYN-ACK twice instead of five times. Those were not measured alone.

## The loss estimate

TCP's timeout follows the round trip, so behind a queue nothing is retransmitted within the 0.3 s of a sample. A write that is unacknowledged by then now counts as lost, if the connection's least round trip is at most 80 ms. This was the largest single gain.
The first version also counted the time since the last acknowledgement, so any fresh write on a connection that had been idle looked overdue, and so did a handshake that had waited for a thread.
In the next restart on separate machines, four followers lowered their rates with few retransmissions. Only the time since the last transmission counts now.

## The floor

One write for each device and second costs twice that with its acknowledgements, beside the keep-alives. A loss of 25% or more that lasts 3 s now lowers the floor to a quarter, which the answers to keep-alives need.

## Background loss

A limit of the host leaves seconds without a loss after each decrease, and [the devices' own paths](../../bugs/overload/lossy-devices-stop-joins.md) do not. So twice the least loss of the last five seconds is subtracted, unless one of them had a heavy loss.
I first ignored a loss that remained at the floor. That changed nothing on real processes: a low rate has too few samples to show the loss, so the rate hovers above the floor.

## Runs

One run for each cell, on three shared cores. The time is from the end of the dip until the drops or the queue had ended. Most leases expire in the dip, so it includes their rejoins and keys.

| Build | Policer, 2,300 | Policer, 3,500 | Queue, 3,500 |
| --- | --- | --- | --- |
| Before | Not within 115 s | Relapsed; about 50 s | Not within 60 s |
| Dials 3.5 s apart after any contact, resets, and a fixed floor of a quarter | Not within 50 s; a tenth of the drops | 30 s | Not within 60 s |
| The backoff by late packets, resets and the lower floor | | 48 s | Not within 60 s; 62 s with a fixed floor of a quarter |
| Also overdue acknowledgements | Not within 35 s; a tenth of the drops | 32 s, with a third of the drops | 32 s |
| **Also the background loss, and long waits from the third late packet instead of the second** | Not within 65 s; a tenth of the drops | 35 s | 36 s |
| The same, counting only old transmissions as overdue | | 35 s | 35 s, and a shorter queue until 47 s |

| Not kept | Result |
| --- | --- |
| `TCP_RTO_MAX_MS` of 4 s, so that old connections recover without a dial | More retransmissions and more lost leases in two runs, and it needs Linux 6.15 |
| A fixed spacing of 3.5 s, with each dial cancelled before the kernel repeats its SYN | It keeps P6 without evidence, but no dial succeeds behind a queue of over 1 s |
| Only late TCP handshakes as evidence | They come after 10 s or more of dials, which are most of the cost |
| The lower floor alone; the slower dials alone | Neither ended the collapse at 2,300 |

**Wrong guess.** I first modelled only a policer. The run on separate machines had few retransmissions, and its API dials of 1 s timed out, which fits a queue.

A restart of 1,500 devices under a policer passed before and after at 8,000 packets a second. At 5,000 it had 23 violations before and 61 after. Those are single runs whose generators lagged by 3 to 8 s, with the first variant of the background loss.

## What stays open

- At 1.8 times the quiet load, the rejoins and their keys take over a minute. A dial that waits for the budget is still replaced after 5.5 s, for about 7 packets each time.
- A shortage below the quiet load still expires most leases, since TCP's backoff holds the keep-alives.
- The simulated [sudden limit](../../../test/known-issues/sudden-packet-limit) and [loss of a node](../../../test/known-issues/node-loss-under-a-packet-limit) still fail. Their nodes need 170 to 200 of the 230 packets a second without any heartbeat.
  With heartbeats off, or with no dial for a late one, the sudden limit collapsed later in most runs, and the loss of a node in all.
- A [flood of joiners](../../../test/known-issues/flood-of-joiners-mutes-members) mutes members before most joiners have had a late packet.
- The simulation limits only a host's outbound packets and has no queue. It recovers from a dip with and without these changes, so only unit tests guard them.

## Rosters during the shortage

The reproduction's P2 violations and ghosts that I read were on devices that received nothing, or on servers whose round trip to the home server was over 1 s. The checker knows no limit that is set outside it, so it counts those as connected.
The two ghosts on separate machines were [a fault of the SDKs](../../bugs/sdks/own-membership-after-its-end.md).
