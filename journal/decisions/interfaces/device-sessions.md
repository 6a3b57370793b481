# A device's connection: round trips, silence and failover

## Round trips of a join

Counted in virtual time with a round trip of 400 ms, from `Join` to the first key (`TestRoundTripsFromJoinToKeys`):

| Start | Round trips |
| --- | --- |
| Cold: TCP, TLS, upgrade, `Hello`, `Join` | 5 |
| Cold, with the user ID | 4 |
| From a lobby | 1 |

The lobby is a call without a room, so it shares all dialling code. Two ways to save the upgrade's round trip were not built.
Frames behind the upgrade request break RFC 6455, and released servers refuse them. A first frame in a header of the
request has no lower bound on its age behind a proxy, which the lease needs, and each overlapping dial would carry a `Join`.

## A slow downlink

At 24 kbit/s a TLS record takes 5.5 s, and the Go SDK saw bytes only above TLS. It dialled 6 times in 30 s and never joined. Counting
reads below TLS, it has the roster and all keys of 400 senders after 19 s, on one connection.

A browser shows no bytes. The timeout there adds twice the transfer time of the last large frame, and doubles while replacements
stay silent. Without either part, the scripted test redials for ever. In Node, through a proxy of 24 kbit/s, a listener had the roster of 400
senders within 15 s and all keys within 20 s, on one connection (one run). The other option was a small frame that announces each large one.
It is exact, but a proxy that ends TLS merges both into one record, and released servers send none, so it needs the adaptive timeout as well.

## How far redials can back off

Less than expected. A restarted server waits 7 s, a path may appear after 5 s, and a dial takes 1.5 round trips of up to 1 s. That leaves
0.5 s between unanswered dials, and a power loss looks exactly like packet loss. Those dials cost a packet each; the cost is in handshakes that
succeed. So only the silence timeout grows: with the server's pace, and for 30 s after a replacement, to at most 4 s. Its gain under
packet loss was not measured alone.

## Failover

One rule orders URLs and IP addresses: the one that answered last is first, and one that is dialled or lost goes last. Go's dialer could
not do this. It always starts with the resolver's first address, and waits for it, so one dead node would block every redial.
A request moves to the next URL only if it had no connection. `fetch` does not say so, so in TypeScript only the next request moves.

With three real nodes on a busy machine, a Go and a TypeScript sender knew only the first node's URL, and that node got a signal.
Both were joined again, unmuted and with the same membership, 1.3 and 1.4 s after `SIGKILL`, 4.5 s after `SIGSTOP`, and 0.2 and 0.4 s
after `SIGTERM` (one run each).
