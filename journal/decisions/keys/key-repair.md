Superseded in part by [summary rosters](../roster/summary-rosters.md): a large call's deferred report waits at most 6 s.

# Repairing lost keys, and waiting for slow devices

## Problem

Three mechanisms turned a delay into more load or into lost frames.

| Mechanism | Effect |
| --- | --- |
| After a resume or a new link, each sender repeated its keys, and the resumed device requested all of them too. | A restart under a quiet call of 8 delivered 72 keys, none of them missing. |
| A missing key was requested every second, or every 3 s, whether it was lost or only late. | 50,000 to 70,000 requests a second in a hall of 2,000 senders that was short of CPU. |
| A delivery report gave up after 600 ms, or at most 2.4 s. | Senders switched before a slow device had the key (P5). |

## Confirmed keys are not repeated

A report now names the recipients that did not acknowledge, so a sender knows for each member which keys arrived.
It repeats the others at the same moments as before. A resume's request is conditional, and the sender's server drops it if
all of that sender's keys are confirmed. The restart above delivers 0 keys (`TestRestartRepeatsNoConfirmedKey`).

| Option | Verdict |
| --- | --- |
| The request lists the generations that the device holds | Not built. A request is lost if its sender is reconnecting too, as after every crash, so senders would still repeat everything. |
| A key counts as delivered after some seconds without a fault | Not built. The sender does not see the recipient's connection fail. |
| An acknowledgement for every frame of keys | Not built: about 15 more messages a second from each device of a hall. Reports that no switch waits for use the next keep-alive instead. |
| A report for each sender's key to a joiner | Only up to 128 members. Between servers, a report is about 105 bytes and such a key 167. |

In a larger call, a member that joined after a sender's last rotation is therefore unconfirmed, and gets that key again.

The routing benchmark with reports gave 1.21, 1.53 and 1.21 million deliveries a CPU-second before, and 1.20, 1.23 and 1.28
after, in alternating runs at a load average of 50 to 110.

The first version failed `TestKeyThatDiesWithAServerIsSentAgain` in 14 of 20 runs. The router counted the reports that a
connection awaited, and a deferred report for the previous connection used up the count. It now matches their IDs.

## Requests

- Requests to one sender back off from 1 to 8 s.
- A frame does not request a sender's first key, since frames overtake it in every join.
- The timeout for a first key is twice the longest recent delay of one, from 3 to 7 s. Backoff alone would not have helped
  the hall: 33 joins a second times 2,000 senders is 66,000, so those were probably first requests.
- Requests are batched for 200 ms.

The scenarios `request-backoff`, `late-first-keys` and `batched-requests` test these. The hall's request rate was not measured again.

`TestLeavePassesAKeyBacklog` rotates 58 senders for 60 listeners over 64 kbit/s. The last generation is 3,480 keys.

| Version | Runs | Until every frame decrypts | Deliveries of the last generation |
| --- | --- | --- | --- |
| Before | 4 | 89 to 124 s | 4,496 to 5,836 |
| Confirmations, backoff, and payloads of 24 instead of 64 KiB | 6 | 75 to 96 s | 4,001 to 4,935 |
| The same, and batched requests | 10 | 49 to 82 s, median 59 | 3,480 to 5,309 |

The [audit](../checking/promise-audit.md) blamed the answers to repeated requests, and so did I. Counting showed few duplicates.
The return path was full: the Go SDK sent a request of 105 bytes for each missing key, and each answer was a bundle for one
recipient, three times the size of a key in a rotation. The test's limit is 2 minutes again.

## Slow or vanished

A vanished device keeps its connection and its roster entry for 20 s. Waiting for it delays the lockout of anyone who
leaves meanwhile, and `peak` allows that for 1% of the meetings' leaves. A leaver there has 15.2 other members on average, of
which each vanishes once in 12,000 s. These shares are calculated:

| The report gives up on a device | Leaves with a lockout over 1 s | Slow devices |
| --- | --- | --- |
| After 600 ms | None | Miss frames |
| Never | 2.2% | Safe |
| After 9 s without a keep-alive or an acknowledgement (chosen) | 0.8% | Safe while a keep-alive is under 5 s late |

Keep-alives tell the two apart, because neither a slow downlink nor slow cryptography stops them. The price is in the tail:
those lockouts take up to 10 s, and a device that sends keep-alives without reading delays them to the key's deadline.
The same holds for bans. P4 does not depend on reports.

## An outage that ends without a snapshot

`faults` failed on three of three seeds, with 1 to 14 undecryptable frames just after a pause of 45 s. Receivers had dropped the keys of the paused server's
senders, which still counted them as delivered. Senders forgot that only at a snapshot, and a device that keeps its connection through a pause gets none.
A delta that ends such an outage now does the same, and the three seeds pass. The random schedules had not found it.
