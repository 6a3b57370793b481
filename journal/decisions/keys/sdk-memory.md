# Key state for four million pairs

## Problem

A load generator runs 2,000 devices of one call in one process, so each byte for a member costs 4 MB, and
each pointer is followed 4 million times in each garbage collection. A phone has one two-thousandth of
that, but the same code.

## Cached ciphers or raw keys

One seal of 32 bytes, over 400,000 pairwise keys visited out of order, on a machine under other load:

| Kept for each direction | Time | Garbage | Resident for 4 million pairs |
| --- | --- | --- | --- |
| The AES-GCM object | 0.87 µs | 0 | about 6 GB (768 bytes each) |
| The 16-byte key | 1.39 µs | 1,280 bytes | 128 MB |

I expected the cached cipher to be six times faster, as it is in a loop over one key. A key that is used
once in 9 s is never in the CPU cache, and fetching 768 bytes costs most of what the key schedule does. The
ring first kept raw keys, at the price of 5 MB of garbage for each device and rotation.

That comparison left out the collector. In the generator a hall's rotation is 10 GB of garbage, and a busy worker did not finish marking before it
had used up its resident heap: page faults were a third of its time. A call of over 128 members now keeps the objects. `BenchmarkRotation`
went from 2.2 to 0.72 ms, and from 595 to 1,917 bytes for each member.

## Layout

- Members, received keys and profile text are three flat arrays without pointers, indexed by hash tables without
  pointers. Received keys are linked lists inside their array.
- An SFrame cipher is derived at a key's first frame, and dropped after a few idle seconds if more than 64 are cached.
- `valid_until` comes from a count of holders for each origin, so a delta costs time in the number of
  servers, and `Encrypt` a constant.
- A listener agrees a key only with the senders that it hears from.

`BenchmarkRotation` measures 564 bytes of ring for each member with three keys of each sender, spare slice
capacity included. The whole process of a `leave-storm` run, checker included, had 2.5 GB of live heap. In its
CPU profile X25519 was the largest item, at 23%; setting up AES-GCM took 6%.

An idle device in a call of 6, on TLS, has 26 KB of heap, 15 KB of stack and two goroutines. The writer and
the timer are goroutines only while they have work, and frame buffers come from a pool.

## The resulting cost of a device

These are from `go test ./internal/keyring -run '^$' -bench . -cpu 1`, on one core of a Xeon under other load.

| In a call of 2,000 senders | Cost |
| --- | --- |
| Joining | 126 ms of CPU, spread over 4 goroutines |
| Another device joins | 68 µs |
| Every sender rotates its key | 1.1 ms, 100 KB up and 120 KB down |
| Encrypting and decrypting 1,000 bytes | 2.5 µs |
| Key state | 2.2 KB for each member |
