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
| `clock.Runtime` | Only the benchmark and tests use it, but `clock.AfterFunc` must recognise it. |

## The second pass

It covered the core, the room graph, the Go SDK and the smaller packages. The aim was 900 lines. **208 were deleted, and 99 moved.**

The guess was that the new designs had left remains of the mechanisms that they replaced, and of releases 0.1 and 0.2. They had left three lines, for
departure reports without a proof. The short tests of the core, the SDK and the simulation execute all but 11 functions of the core, the graphs, the roster, the edge and
the SDK, apart from marker methods and the example. None of the 11 was dead code, except one method of `heap.Interface`. A search for equal syntax trees of 7 lines or more found 11 groups, none worth a shared function.

| Change | Lines |
| --- | --- |
| The mask and the rows for the fields of power levels that no accepted event sets, and the typed methods of a heap | 57 |
| SFrame's cipher suite 5. Only its own test vector used it, and that check went with it | 53 |
| The SDK's second reader that detects a silent server, and defaults by `cmp.Or` | 34 |
| A parameter that was always nil, a default that only tests used, and copies of three helpers | 33 |
| Three functions for one condition on a roster, and loops that `slices` and `maps` have | 31 |
| Moved, not deleted: the load generator's limiter, to `bench/limiter` | 99 |

| Kept | Why |
| --- | --- |
| The auth rules for named levels and `events` | The Matrix vectors need them. |
| `ReadLimit.ControlEventCount`, `addMissingBaseline`, access rules without IDs | Stores of formats 3 to 5 can need them. |
| `rooms.leaveFilter`, `graph/waiting_cache.go`, the tables of `keyring` and `client/profiles.go` | No result depends on them, but speed or memory does. |
| `LogStatus` in both `mirror` and `recovery`; the interfaces of `call` and `replication` | The layer rules keep the state machines pure. |
| `web/test/godevices` | It is a test program. A move would only lower a count that has it on both sides. |

Not read: `keyring/sender.go`, a part of `keyring/roster.go`, and some of the smallest packages of `platform`.

## The size without the fixes for deployments

The product is the Go files outside tests, `proto`, `test` and the benchmark. Release 0.3 has 73,102 lines, and 2ee65b6a has 75,212. The table has the net lines
of the fixes for deployments, SDK use and the pages, from `git show --numstat`. A mixed commit was split by the hunks of `git show -U0`.

| Commits | Counted | Lines |
| --- | --- | --- |
| a4ea5faa, 51c249b8, 9bed6760 | All: file writes, dials, logging, the choice of a server | 679 |
| 804d586b, 08aa341c | All: issuers, tokens, keys of a provider, local commands | 539 |
| 0a72244e, 4145cdbe, cdfd7788 | The standby with the newer log. Not the quarantine's commands (66), nor a deleted notice about 0.2 (-3) | 133 |
| cc5e410e | The WebSocket, uploads, dials and copies of inputs. Not late frames or support for 0.2 (-47) | 83 |
| 93671ffe | RFC 6455. Not the SDKs of 0.1 (-9) | 60 |
| 4678bd60 | Only `HangUpDevice`, `hangUpOwnDevice` and their three checks | 49 |
| 50982c79, 259314e7 | All: the memory of loads | 18 |
| a3e10a8c | Only the inheritance of a room that loads late | 12 |
| 73d514e8 | Only `Storage.Entries` | 11 |
| d53b0e85, d8efe1ad | Only the message of a first start; the nodes in the federation view | 5 |
| Later commits | Their changes to the files that those fixes created | -7 |
| | | **1,582** |

Later changes to those fixes' lines in older files are not traced. Without the fixes the product has 73,630 lines, **528 more than release 0.3**. So the aim of a
smaller product is missed, and the rest cannot come from deletions of this kind.
