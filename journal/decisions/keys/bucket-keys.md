Superseded in part by [the review](../checking/key-review.md): a receiver keeps two bucket keys, and an enrolment is also cleared with the deliveries.

# Bucket keys

## Problem

Under churn, each of 2,000 senders rotates about every 9 s. With one 48-byte ciphertext for each recipient and a record of 60 bytes, a device needed 28 KB/s.
A sender in a call of 20,000 would need 131 KB/s. Each sender must still draw its own key and send it directly.

## Decision

A sender groups the members of each origin into buckets with a key of their own, and encrypts a 16-byte seed once for each. A leave costs one bucket's members a pairwise enrolment.
Rules 5 to 7 of the [protocol](../../../proto/README.md#rules-for-a-sender) give a generation the same holders as before, so the arguments for P4 and P7 are unchanged.

- **Support travels in the call entry**, where release 0.3 ignores it. Learning it from delivery reports would cost one more pairwise record for each stay. Trying a new record first and
  repeating it after a refusal would spend part of the 4.75 s that a key has to arrive.
- **One rule ends an enrolment: any plain record.** Requests, resumes, link epochs, blocks and returns all lead to one. The first design cleared the enrolment at each of those events instead,
  and missed a receiver that had erased its keys and then got a repeated one before it asked.
- **A receiver keeps one bucket key**, not two. A record that does not open causes a request, which also covers every other way to lose the key.
- **The size follows the leaves that the sender has counted**, from 4 to 16. Two fixed sizes with a threshold of 1% would dissolve every bucket of 8 whenever the count dips.

## Each change's gain

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Buckets and short records | 1,200 senders on 12 server processes, steady churn, 3 runs each | 15.1, 15.8, 15.5 KB/s for each device | 6.6, 6.9, 7.0 |
| The same | The same, bytes between servers in 38 s | 334 MB | 116 MB |
| A tag of 12 bytes in bucket records, and smaller buckets | `peak`'s town hall alone, simulated, without TLS | 14.03 KB/s | 13.34 |
| All | `leave-storm`, simulated, one run each | 258,609 deliveries | 264,055 |

The storm's floor is 249,500. Each sender whose deadline makes it draw just before the last leave adds 499, so the difference is 11 senders' random jitter.

Half of the town hall's traffic is now its fill: each join costs every member an entry, 1.6 plain replies, and later an enrolment. The same holds for `address`, whose senders must read 24,000 entries
and upload a pairwise key for each within the run, about 25 KB/s by themselves. Once a call with its churn has filled, a sender among 7,000 devices
needed 11.5 KB/s in the simulation, without TLS, which scales to 33 KB/s at 20,000.

## Who chooses the buckets

Commit 1b0705ca has a benchmark that routes the real ring's bundles beside those for buckets that home servers assign, under the same churn. It splits, encodes, decodes and queues them, without sockets. Three runs:

| | Hall: senders choose | Servers assign | 20,000 devices, 100 senders: senders choose | Servers assign |
| --- | --- | --- | --- | --- |
| A sender's upload for rotations, KB/s | 1.8 | 1.5 | 26.4 | 23.1 |
| Bytes between servers for a bundle | 31,400 | 17,600 | 359,000 | 235,000 |
| Insertions into queues for a bundle | 1,999 | 321 | 19,999 | 4,842 |
| Cores for routing | 0.058 to 0.061 | 0.015 | 0.039 to 0.070 | 0.012 to 0.017 |

Servers would save the hall 0.04 cores and 0.3 KB/s. But a server that moves a member during a rotation makes the record miss it while the report confirms it, one blocked member breaks
a bucket, and the assignment would have to survive failovers and span nodes. So senders choose.

## Shared epochs are rejected

In that design one device on each server issues a wrapping key, and each frame carries its sender's media key under it. A model gave 2.5 KB/s and a lockout of 0.8 s at 2,000 senders. Against it:

- Each frame grows by about 45 bytes. Three audio and nine video streams then cost 19 KB/s more, which is above what buckets leave, and the benchmark would hide it.
- Release 0.3's SDKs and external SFrame engines cannot read the header, so one such member restores the old cost.
- Any member could send a key in an unpinned sender's name, and one issuer's weak random generator would expose all senders of its server.
- Availability rests on a fallback for slow or dishonest issuers. It broke P5 in 7% of the model's first seeds, and still caused too many epochs at 10,000 devices.

Derived keys would be as cheap, but a leaver's secret would go into the next key, which P4 forbids. A binary tree for each sender cuts the upload and triples the download.

## Tests

`TestBucketScenarios` has the counterexamples to the first draft: a lost enrolment whose repair has only the media key, one nonce for an enrolment and its repair, a seed that a link epoch repeats to a joiner, and a report from
the origin that a member has left. An audit opens each ciphertext with the pairwise keys alone, and checks who else could. Both SDKs replay these transcripts.

18 faults were planted in the Go ring, one at a time: among them a bucket that is used without a holder or without a confirmation, a repair that keeps the enrolment, a repeated seed, a shared nonce, a constant key, and ignored
flags. Three survived at first: an old enrolment that replaces a newer one, buckets that outlast a time as a listener, and an early switch before its delivery time. Each now has a test that catches it.

## Wrong guesses

- I expected an enrolment to be confirmed by the next rotation. On a large origin some device has always just vanished, and the report waited 9 s for it, so all new buckets there dissolved each time.
  A deferred report now waits at most 6 s. The simulated halls had too few vanishings to show this.
- I expected fewer bytes to save server CPU. The first run took 0.97 cores, as release 0.3 did. See [delivery-cost](../speed/delivery-cost.md).

## The bytes of a sender in `address`

The target of 35 KB/s is missed: a sender has 62. This is `address` with 4,000 devices, 100 senders and 20 servers, simulated once, without TLS. Five times its 13.2 KB/s is 66.

| Part | Bytes a second | Share |
| --- | --- | --- |
| Rotations: enrolments | 4,267 | 32% |
| Rotations: bucket records, and recipients' handles | 2,231 | 17% |
| The snapshot and new entries, 87 bytes each | 3,071 | 23% |
| Keys for joiners, 1.5 for each | 1,711 | 13% |
| Removals and confirmations | 504 | 4% |
| Other senders' keys, which do not grow with the call | 433 | 3% |
| Framing and the rest | 1,027 | 8% |

I found no waste to remove. The floor of 33 KB/s is that of a call that has filled, whereas the scenario's 24,000 joins cost each sender an entry, a key and a first enrolment: about 30 KB/s over the run.
By calculation, the other enrolments follow from the leaves of 1.4% in each rotation, and from the final drain. The best bucket size would save 4% of them and of the records.
An enrolment of 28 bytes, which carries only the bucket key, would save about 9% in all, for a new kind of record in both SDKs and the servers. It was not built.
