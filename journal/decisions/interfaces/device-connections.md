# Device connections

## Problem

One server holds 18,000 TLS WebSockets within 768 MiB, answers 4,500 keep-alives a second, and takes all those
connections again within seconds of a restart. In a large call, `Send` and `SendKeys` run millions of times.

## Method

```sh
go test ./internal/gateway -run - -bench Load -benchtime 1x -devices 18000   # also -answer-delay, -server-cores
go test ./internal/gateway -run - -bench Outbox
```

The server is its own process with `GOMAXPROCS=4`, an ECDSA P-256 certificate and a backend that only answers
keep-alives, so the engine's costs come on top. The machine was a 32-core AMD EPYC virtual machine, shared with other
work (load average 5 to 39). Most variants ran once or twice, so differences of 10% mean nothing.

## Design

- **Framing by gobwas/ws, not coder/websocket.** Decided from the source, not measured. coder/websocket keeps the two
  4 KiB buffers of net/http for the life of the connection, takes channel locks for each read and write, and answers a
  ping on the reading goroutine, where a blocked write would stop keep-alives. gobwas/ws supplies the handshake, header
  codec, header checks and masking, and leaves buffers to us. The tests use coder/websocket as an independent client.
- **One goroutine for an idle connection**, started after the HTTP handler returns, with a 128-byte read buffer. Frame
  buffers and batches come from pools. A writer goroutine exists only during a write.
- **The runtime's timer heap is the shared timer structure.** A connection remembers the delay of its running timer,
  so a further `Send` with the same delay reads no clock. `Send` takes 31 ns and `SendKeys` 34 ns, without allocation.

## Reconnection and memory

| Variant | Key exchange | CPU per connection | All connected | Live per connection | Peak RSS |
| --- | --- | --- | --- | --- | --- |
| Unbounded handshakes | X25519 | 669 µs | 3.3 s | 13.7 KB | **1,119 MiB** |
| Unbounded handshakes | X25519MLKEM768 | 922 µs | 4.5 s | 16.5 KB | 498 MiB |
| At most 1,024 handshakes (kept) | X25519 | 739, 754 µs | 3.9, 3.7 s | 14.0 KB | 445, 450 MiB |
| At most 1,024 handshakes (kept) | X25519MLKEM768 | 907 µs | 4.5 s | 16.6 KB | 528 MiB |
| The same, issuing session tickets | X25519MLKEM768 | 858 µs | 4.4 s | 16.6 KB | 563 MiB |
| The same, no tickets, one core | X25519MLKEM768 | 763 µs | 15.1 s | 16.5 KB | 478 MiB |

The idle connection was the expected risk, but the peak comes from the reconnection, and it depends on scheduling: one
run in two let enough handshakes overlap to pass 1 GiB. The likely cause is their stacks. With the bound, no run of ten
passed 563 MiB. A slot is freed after 500 ms, so stalled clients cannot hold all of them.

The goal of 2 to 3 s on four cores is **missed**. The TLS handshake is 47% of the profile, background garbage collection
12%, and Hello 6%. On four cores the figure is inside the 5 s that devices have to resume, with little margin; on one
core it is not. At a load average near 39, one run took 13.8 s and one failed when a connection ended with EOF,
probably at the 10 s handshake timeout.

The post-quantum exchange costs about 170 to 250 µs and 2.6 KB. It stays on: key bundles use X25519 alone, so it is
their only protection against later decryption of recorded traffic. Issuing tickets cost nothing measurable (the
benchmark's client did not ask to resume, so the server may have skipped them). They are off because a restart, the
only mass reconnection, loses the ticket keys.

## Keep-alives

| Variant | CPU per keep-alive |
| --- | --- |
| Answer at once, on a writer goroutine | 176, 179, 185, 186 µs; 207 µs under perf |
| The same with `GOMAXPROCS=1` | 99 µs |
| Answer at once, on the reading goroutine | 143, 148 µs |
| Answer within 40 ms, independent timers | 163, 182 µs |
| Answer within 40 ms, deadlines rounded to 10 ms (rounding kept) | 134 µs |

The guess was 30 µs. perf puts 68% in the kernel: evenly spaced keep-alives each wake a sleeping thread, which is
expensive in a virtual machine. Futex calls are 27%, and the write, which on loopback includes the client's receive
path, is 23%. So 18,000 idle devices cost about 0.8 cores here, and the cost per message should fall as a server gets
busier.

Writing on the reading goroutine saves a wake-up but was dropped: a device that stops reading would stop its own
keep-alives from being read. Delay alone gains nothing, since each timer is another wake-up. Rounding deadlines down to
a quarter of the delay makes them expire together, and applies to every delayed write.

What remains is the wake-up for each read. Removing it needs a poller of our own that sleeps a few milliseconds between
batches, which was not tried.
