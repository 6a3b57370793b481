# Resident memory and keep-alives for each device

This supersedes the number of workers and the garbage allowance in [idle connections](idle-connections.md). [Server cost](server-cost.md) continues from here.

## Problem

A device cost 26 KB of resident memory and a keep-alive about 60 µs, against targets of 18 KB and 30 µs. **Both are still missed:** they are now about 20 KB and 46 µs.

## Memory

One server with 16,500 and 16,700 devices in meetings, which joined within 50 s, on a machine that other work shared. The variants ran side by side, with two seeds.

| Variant | Greatest resident MiB | KB for each device | CPU seconds |
| --- | --- | --- | --- |
| Before | 428, 434 | 27.2, 27.3 | 73.6, 71.2 |
| TLS input buffers are lent, and the other changes of that hour | 349, 345 | 22.1, 21.7 | 68.5, 65.4 |
| Also less garbage (kept) | 322, 324 | 20.4, 20.4 | 68.1, 65.7 |

With another seed, the second row's build reached 418 MiB: its ramp had counted as a recovery, which allows twice the garbage.

**TLS buffers.** By itself this took the live heap from 14.7 to 11.1 KB for each device, in three runs each. `crypto/tls` has no method that frees them, so the gateway reaches three fields by reflection, and does nothing if a Go release changes them.
Freeing them once after the handshake would leave a large call's members with buffers of 20 KB, so a connection borrows one for each turn.

**Garbage.** The allowance is a third of the live heap and at least 64 MiB, instead of half and 80. A quarter and 32 MiB, with a third in a recovery, reached 323 MiB beside that run of 418, for 5% more CPU time, so it gains nothing more.
The effect on a hall's p99 and on a restart was not measured.

| What is left of the live heap | KB |
| --- | --- |
| Two AES-GCM ciphers, and `tls.Conn` | 3.3 |
| The room's graph, until its pages are evicted | 1.5 to 2 |
| The rest of the connection and session | 2.5 |
| Membership, retained `Join`, roster and outbox | 3 |

A record layer of our own would save about 3 KB more of it, which is 4 KB resident, and so reach the target. It would be our own TLS code on every byte from a device, and its prototype cost 7 to 34% more CPU time. Not built.

## The TLS buffers are no longer lent

The lending was [deleted](../../bugs/tests/unsafe-writes-into-tls.md). One server, both variants side by side, two runs each:

| Workload | Greatest resident MiB with lending | Without | Cost for each device |
| --- | --- | --- | --- |
| 16,100 devices in meetings, joining within 35 s | 334, 333 | 396, 400 | 4.2 KB: from 21.7 to 25.9 |
| One call of 800 senders | 167, 166 | 180, 176 | 15 KB |

CPU time was equal within 1%. The sizing guide's figure for a restart adds twice the first cost, for the garbage allowance, and was not measured again.

## Keep-alives

16,100 idle devices and 8 threads, three alternating runs of 8 s. The figure is the process's whole CPU time divided by its keep-alives.

| Variant | µs |
| --- | --- |
| Before | 52, 57, 64 |
| With lent TLS buffers | 55, 59, 59 |
| Also one worker, and no read after a short one (kept) | 51, 46, 46 |

Those two were not timed separately here. An earlier prototype gave 15 to 27% and 4 to 12%.
Further workers start when one fetches 32 events at once, and end when they find none. Skipping the read can miss a close that arrives with the last data, so an event with `EPOLLRDHUP` turns that off for its connection.

In a profile, system calls are a third of what is left, and the rest is flat. The loss samples' `getsockopt` and the core's description of each lease are 8% each.
