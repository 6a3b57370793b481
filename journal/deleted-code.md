# Deleted and shared code

## Problem

The new designs for starts, replays, clocks and dates made the product larger than release 0.3. The aim was to remove 1,400 lines of Go outside
the core, the room graph and the roster, with no change of behaviour. **455 were found.**

## Method

| Search | Result |
| --- | --- |
| `deadcode -test` | Nothing. Without `-test`: the SDK's API, and helpers of the benchmark and the simulation. |
| A type-checked list of fields, methods and protobuf fields that only tests use, or that nothing reads | Two fields and one method. Most hits were map keys, interface methods and CLI flags. |
| Copied text of 6 lines or more | Import blocks, and one preamble of the commands. |
| Comments that name releases 0.1 and 0.2 | Only refusals by name, and readers of stored data. |
| Reading about 35,000 lines | The table below. |

The two leftovers of release 0.2 had no such comment. Each was a value that was still produced, stored or forwarded after its last consumer had gone.

## What went

| Change | Lines |
| --- | --- |
| The store's five files for one value each, `readMetadata`, and repeated loops over rows and batches | 79 |
| The purged snapshot of each log holder, which only erasure probes for 0.2 read. With it one goroutine, and six copies of the mirror's wait loop | 76 |
| Lists of descriptions and `Describe` methods of four collectors; `platform/scrape` replaces them | 68 |
| The creation of a client or configuration in each command; the parser passes them | 60 |
| Nil checks of gateway options that only tests omitted, and copied fields and helpers | 32 |
| Defaults of options, by `cmp.Or` | 25 |
| `EdgeBatch.has_marked_handshake` from the listener to the core, which only extended the grace period beside 0.2 | 24 |
| The second fetch of another node's leases, and a wrapper of the federation's probe | 23 |
| Copies of `wire.Encode`, and an unread field | 23 |
| Loops that list unrevoked servers | 18 |
| Loops that count a node's voters | 14 |
| The second rate limiter; `clock.Allowance` remains | 13 |

Two details changed. The store's flags are now read through a leader's overlay, like every other row. The scraped collectors are unchecked, so
a clash of metric names shows at a scrape and not at the registration.

## What stays

The guess was that the quorum of mirrors had made the older defences against an old disk redundant. It has not: a quorum covers moderation,
suspensions and leaves, but the receipt of a join needs only one mirror.

| Code | Why |
| --- | --- |
| `store/copies.go`, `node/copies.go` | A known copy waits for every mirror, and so recovers joins too. |
| `mirror/probe.go`, `mirror/answer_timeout.go` | They find a record that only a mirror outside the read quorum has. |
| `node/branches.go`, `node/guard.go` | They protect Raft from a rolled-back node, also on a server without mirrors. |
| `orphans.go` in `node`, `server` and `mirror` | Three stages, not three copies: keep, send and stage. |
| `retention/confirmed_time.go` | The elapsed clock misses the downtime of a reboot, and cannot judge a date. |
| `CompleteInterruptedReplay`, short position rows, the digest in the stop mark | Stores of formats 3 to 5 can have them. |
| `confirms_purges`, the `accepts_*` flags, the keep-alive header | They are sent for servers and SDKs of 0.3. |
| Repeated tables in `config/toml.go` | Release 0.3 accepts them, so a strict decoder would stop a server at its upgrade. |
| `coder/websocket` | `media` would need its own code for pings, close frames and deadlines. |
| Four maps of two generations | A generic type would be about as long as what it replaces. |
| `admission.Limiter`, `clock.Runtime` | Only the benchmark and tests use them. A move would remove no line from the repository. |

Not read: `budget`, `keyring`, `sframe`, `stream`, `event`, `platform/paged`, and most of `platform/tcp` and of the SDK's call logic.
