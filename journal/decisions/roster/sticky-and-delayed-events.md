# What we took from Matrix's sticky and delayed events

Read before the wire format was fixed: MSC4354 (sticky events), MSC4140 (delayed events), MSC4143
(MatrixRTC), MSC4242 (state DAGs) and MSC4297 (state resolution v2.1).

## The problem

A call roster needs per-device state that disappears when the device does, on servers that share neither
a clock nor a database, within 30 s (60 s if the home server is gone).

## Taken and changed

| Source | Taken | Changed | Why |
| --- | --- | --- | --- |
| MSC4354 | Entries expire, are pushed by their origin, reach servers that enter later, and bypass state resolution | Expiry follows renewals dated by echo, not `min(received_ts, origin_server_ts)` plus a duration | Five minutes of clock error would exceed the whole 60 s budget. A join that waited in a buffer would also start a full lifetime on arrival. |
| MSC4354 | | No refresh events | See [renewals.md](renewals.md). |
| MSC4140 | The home server holds the leave; a keep-alive restarts it; a hang-up sends it | The lease is derived from the entry and never stored | In the proposal the delayed leave is a second request, so a crash between the two leaves an entry without a lease. It may also fire up to 30 s late and is subject to rate limits. |
| MSC4143 | One key per sender, sent to each device | One bundle per rotation, a 64-bit index, rotation by deadline | The proposal's index wraps at 256, and its 5 s delay before a switch neither guarantees delivery nor bounds a lockout behind a partition. |
| MSC4242 | Every server has the whole control graph and computes the auth events | Call entries name control heads but do not wait for them | A leave must never wait for a third server. |

## Rejected before any code

| Option | Counterexample |
| --- | --- |
| Rotate when an entry expires | A leave behind a cut stays unknown for 35 s; the lockout limit is 15 s. |
| Call entries in state resolution | A rollback there revives a departed member. |
| One shared key, or MLS | Each needs one party to order changes, which a partition removes. |
| Random membership IDs | Another server copies one and ends the victim's membership. The ID is a hash of its owner and key. |
| Verify every member's signature before sending keys | It nearly triples a joiner's cryptography and proves nothing about an unpinned identity. |
| Matrix's client API | Its clients keep sending on a stale roster. |

## First-draft mistakes on the server side, and their tests

| Mistake | Counterexample | Test |
| --- | --- | --- |
| Echo the latest timestamp | A downlink that drains at 40% ages punctual keep-alives until the lease fires | `TestSlowDownlinkDoesNotAgePunctualMessages` |
| A renewal covers all of an origin's entries | After a rollback it extends a join that the origin has forgotten | `TestRenewalCoversOnlyStatedWatermarks` |
| Enter through one resident | B and C fetch from A, A dies, and they never meet | `TestEntrantsFindEachOtherWhenTheSourceDiesHalfway` |
| Treat a stall like a restart | A 2 s pause removes a device whose 14 s gap is allowed | `TestTableAgreesWithAListOfDeadlines` |

The key-side mistakes are tests in `internal/keyring`.
