# Security review

A model that wrote none of the code reviewed it against `docs/threat-model.md`. No person took part.
Each finding below was first reproduced by a test on in-process servers; the tests are in
`internal/engine/abuse_test.go` unless a package is named. Nothing was benchmarked: the machine's load
average was above 100. The hot paths gained one clock reading and one limiter call for each peer
message, a scan of the heads and an index row for each control event, and nothing for a keep-alive or
a key.

## What was checked

- Read in full: `engine`, `server`, `auth`, `event`, `roster`, `stream`, `sframe`, `keyring`, `media`.
- Read where untrusted input or secrets pass: `gateway`, `config`, `directory`, `federation` (handshake,
  relay, receive path), `mirror` (sealing, holder, replay), `keyroute`, `store`, `room`, `client`, the
  output paths of `cli`, and the key handling and pages of `web`.
- Against the libraries' source: go-jose parses compact JWTs only, under an algorithm list; CIRCL's
  `Shared` reports low-order keys; `rate.ReserveN` refuses more than the burst, so costs are capped;
  Connect's read limit applies after decompression, with the flaw below.

No fault was found in token verification, link authentication, nonce use, key derivation, the
`valid_until` rule or the pages.

## Findings

| Finding, as the test showed it | Fix |
| --- | --- |
| A server that was never in an invite-only room read its control graph, once one of its users had been banned in advance | Reading needs an accepted join |
| Any server could answer a room announcement, and got the room ID and the entrant's call entries | An offer proves knowledge of the ID; call events go only to servers that may read |
| An origin could keep a ban from applying on another server, so the banned device kept getting keys. It withheld one of the ban's parents behind its own full quota | An authorised ban, kick or removal applies while it waits |
| The same trick, a full set of streams, or other events under the same numbers suspended all of an honest server's control events. The two honest servers then repeated one answer without end, 2.5 MB in 10 s | Parents are fetched by ID and taken out of order; a probe needs a new event |
| An origin could get 2,050 streams. Honest summaries then exceeded the limit of 2,048 and closed the links between honest servers | The limit holds for checkpoints and awaited events too |
| One origin could take a roster past 20,000, which every SDK refuses (`roster`) | A cap that hides entries of the largest origin |
| A device could write signed leaves of invented memberships outside its account's rate, using up its server's quota on every peer | 64 for each user in 15 s |
| Heads were unbounded, and each one slows every later event | 64 for each origin are resolved; local events name their own heads first |
| One parent released all its waiting descendants in one hold of the mutex | At most 100 ms, and 25 ms on each later tick |
| A peer's quota counted messages, not their cost or size | Mutex time and bytes are charged; offers and forwarded renewals are bounded for each summary |
| A keep-alive waited for 191 of 200 queued API reads | Requests queue outside the mutex |
| A server outside a room could store any number of events there | 256 small ones |
| A server outside a room could renew a third server's members, and have invented marks kept | Only participants forward; only known marks are kept |
| A frame of empty elements decodes to about 50 times its size | Fields are counted first, in `internal/wire` |
| The quota of waiting events started again at each load of a room | They are charged at the load |
| 7 KB of unknown fields stayed in memory with each entry | Dropped from the decoded body |
| Connect decompresses an oversized request to its end, 16 MiB in the test (`gateway`) | A decompressor that stops at the limit |
| `--json` printed C1 controls and direction overrides raw (`cli`) | Escaped |

The mirror quota also became the setting `limits.mirror_quota_mib`.

## Options that were rejected

- Refusing an origin's events beyond a number of heads. A cascade of waiting events passes a check at
  arrival, and a refusal leaves a gap that blocks whoever builds on a later event. Excess events
  were stored instead, and attached when another origin needed them, until the second round replaced that.
- Charging control events by the number of heads. Honest servers in the same room would pay too, and
  their renewals in every other room would wait.
- Relying on audits for withheld parents. An audit needs equal marks, which the origin controls.
- The first fix for the stream limit cut the summary short. It hid the cause, and went once awaited
  events no longer needed a stream.
- The first fix for API requests had one queue, in which a ban would wait behind reads.

## Second round

These findings stayed open at first. The model that fixed them is not the reviewer. See
[stream-reuse](stream-reuse.md) and [graph-bounds](graph-bounds.md) for the options.

| Finding | Fix | Tests |
| --- | --- | --- |
| A stream's digest was a sum of IDs, open to a generalised birthday search | A SHA-256 hash chain | `stream/stream_test.go` |
| A room took writes from about 1,000 runs of one server | Runs continue old streams, and renewals compare digests | `engine/stream_limit_test.go` |
| Excess heads were chosen by order of arrival | They are chosen by ID | `room/heads_test.go` |
| A server could grow a room's graph until it was revoked | A quota for each origin and room | `engine/quota_test.go` |
| The quota of waiting events covered loaded rooms only | Charges outlive an unload and a restart | `engine/quota_test.go` |
| A long fork made a room slow to load | Heads are resolved once, and costly merges come from a snapshot | `engine/load_test.go` |

## What remains

All of it is in the threat model.

- Inherent: events at old parents, retired signing keys, a server that shows its users to some servers
  only, pins for one device ID, and the safety code's strength.
- Call history grows on disk at the rate limit. No acknowledged event may be lost, and an honest room's
  history has no bound either.
- Two servers that collude can exceed the bounds, because an event that another server built on is never refused.
- An origin that exhausts a bound on one server only keeps its own events from that server, until another
  builds on them.
- An unresolved head can hide a branch that an honest server forgot with its disk.
