# Seeing why a call fails, and the operator's removals

## The problem

With a stale pin, `status` said that all servers agreed, and no log named either user. The admin token could end a membership only by a suspension, which covers every call.

## Who can know a cause

| Cause | Known to | Source |
| --- | --- | --- |
| A cut link | Both servers, and devices | The link's state, and the origin's confirmation |
| A silent device | Its home server | The lease replica, and the outbox on its node |
| A missing key | The receiver and its home server | Unanswered key requests |
| A stale pin | The pinning device alone | `PinReport` |

The edge could have inferred a pin from a bundle that omits one member. That is also what a late roster looks like, and it needs a comparison on the path of every
bundle. A report costs nothing until a pin fails, and reveals no more than the identity request and the omission did. The other server's operator still sees only a
missing key, and that finding says where to look next. Reports do not cross servers.

The leader pulls from the nodes at each request, so a healthy device costs one nil pointer in its outbox and one nil check for each key. A device that has requested a key keeps at most 8 entries of 32 bytes.
`BenchmarkDiagnosis` in `internal/edge` has 20,000 local members, all named by a finding. Three runs on a loaded machine took 34, 36 and 42 ms for the whole answer, and 1.1 to 1.3 ms for the pass over the outboxes, which holds the room's mutex.
That omits the transfer between nodes. The SDKs add nothing to the path of a frame: a missing key is read from the backoff of the key requests. Recording the index of a failed frame was the first idea, but one
forged frame would then have been a cause for ever.

## Removals

An operator has no power level, so a removal cannot be a `CallRemoval`. It is a leave with `ACCESS_REVOKED`, which release 0.3 accepts, and a new denial. That leaves the devices that are in no roster.

| Option | Result |
| --- | --- |
| Mark each device's `Expiry`, as a user's own hang-up does | The rows are keyed by hashes, so those of a user or a call cannot be listed. |
| Compare the removal's time with `Join.age_ms` | A reload restarts the age, and a rate error of 0.1% is 7 s in a two-hour call. |
| A serial for each room, recorded by each first join | Chosen. It travels in `FirstJoin`, so also in the mirrors and in the device's rejoin context. |

A join reads one more row, which the prefetcher loads. A pending first join is refused by `LastRemoval`, as after a moderator's removal, and that row is not mirrored.

Two cases remain. The row keeps the last 256 targets. And if a late mirror returns a lost removal, a series that began after the loss cannot rejoin, and its user joins by hand.

The first version refused a removal for 8 s after every start, since a peer might return a lost membership. A test on new processes met that at once. The request now waits, and only while the log is not known to be intact.
