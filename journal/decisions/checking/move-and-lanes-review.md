# Review of the vector X25519, the move off a leader and the takeover under load

A model that wrote none of this code tried to refute it. The tables say which conclusions rest on a run and which on reading.

## The one fault

The marks of [a call that is closed and opened again](../roster/stage.md#a-call-that-is-closed-and-opened-again) made a third server report a live, later joiner as `CALL_ENDED` (P6).
It had not done so in 5 of 5 runs before them. The test of that case looked only at the final rosters. It now counts removals, and another server's mark applies only to an entry that is not published.

## Cryptography

No fault was found in `internal/x25519`, its use in the key ring, or the TypeScript SDK's batches. The processor had AVX-512 IFMA.

| Question | Evidence |
| --- | --- |
| Results | Equal to `crypto/ecdh` for 2.08 million pairs in batches of 1 to 41. A quarter of the keys were mostly bytes of 0 and 255, and a sixteenth lay near a power of two. Equal to the 87 Wycheproof vectors that CIRCL ships, in five batch sizes, and to RFC 7748's 1,000 iterations |
| Low-order and non-canonical points | In 500 shuffled batches of the 88 edge values, a result is zero exactly where CIRCL, the earlier code, reports failure. Node's WebCrypto refuses the seven low-order encodings, also on a channel's second use |
| Constant time | The assembly has no branch and no computed address. The compiled ladder and encoder branch only on loop counters, the lane's index and the stack's size |
| Limbs | By reading: factors stay below 2^52, a folded column below 2^61, and 2p exceeds each limb of a subtrahend |
| Threads | Each call has its own ladder. `TestConcurrentAgreementsMatchTheStandardLibrary` passes 20 times with the race detector, and fails if a zero secret is accepted |
| Other processors | `x/sys/cpu` checks the system's support of the registers. The tests pass with IFMA turned off and with `purego`. The package and the key ring pass `go vet` for linux/arm64, linux/386, darwin/arm64 and windows/amd64 |

The scalar's copy and the vector registers are not cleared, like the private key in the ring itself.

## The move

The four objections to its design hold no fault.

| Objection | Result |
| --- | --- |
| The resume undoes an update | A resume of a live membership writes no entry. An update, a hang-up, a kick, a join, another's hang-up and a sealed message each met the resume at 44 timings, with 5 ms to 1.9 s to the target. `TestActionsRaceWithAMove` keeps three, and fails if the switch keeps the source's request |
| An abandoned resume commits late | Both SDKs dial again and keep the membership: `TestLateResumeOfAMoveCostsNoMembership`, and a case of `move.test.ts` |
| The TypeScript SDK drops the source's keys | By reading: it detaches only in a task behind the source's last frame |
| A hung dial delays a failover's | A failure closes it first, which `move.test.ts` already tested |

By reading, an edge's own resume at a new leader bypasses the age limit of `is_move`, as it must, and the target's keep-alives are sent together with the source's, so they extend no lease further.

A node of release 0.3 states no load, so it counts as idle. By reading, the core refuses a resume from it before it displaces the source, since that node cannot enforce a stage.

## Not refuted

| Subject | Why it holds |
| --- | --- |
| Early answers in a deferred room | In 20 simulated runs, a remote member left during the election, with and without a failover of its own server. A device that had never seen it resumed 3 to 7.7 s later, and never added it. The others removed it within 0.8 s |
| Undecided entries | By reading: an edge of release 0.3 takes the greater confirmation, ignores the removal of an unknown member, and drops an undecided one as before |
| A busy loop | By reading: a hung read or a paused process advances no step, so both are handled as before. A loop that only crawls hands over after 6 s |
| A peer with a steady lag | By reading: a pause or outage of over 2.5 s ends the exception, and an addition still needs a renewal of the last 5 s |
| Beside release 0.3 | The upgrades of three nodes in four orders, a leader's loss in one, a rolling upgrade with a rollback, and an erasure pass on real processes |
| The skipped renewal | By reading: the link's bytes are those of a delayed renewal |
| The unreachable list | By reading: it omits only linked servers, and a silent link ends after 3 s |
| The log filter | By reading: it reads no room ID in a create event, but no control event is ever deleted. A malformed event takes the decoding path |
| A join's deferred signature | By reading: each read of the store finishes the signatures first, and a batch with a pending one fails |
| A renewal that an idle peer no longer returns | By reading: an unknown date expires no entry, as on a server without peers. Neither release reads its `log_index`, so no evidence of a rollback is lost |
| A bootstrap before the replay | By reading: every loaded room decides again when the replay ends |
| A hidden sender's keys, the leaves of absent members in a stream, rings of a later invite | By reading: the keys still stop decrypting after 5.5 s, and an absent member stays awaited until its resume or stored leave |
| Streams that begin 9 s after a restore | By reading: a stream names each stored member that has yet to resume as absent. A lobby's roster omits those members from then on, as without a disk loss |
| A relay's offer to a starting server | By reading: a live target is offered after its next heartbeat |
| Shared ticks, the packet budget, the thread's priority | By reading: they change when work runs, and no decision about a member. The runtime starts no thread from a locked one, so none inherits the priority |

## Changed tests

Two expectations accept more than before.

- **`falsely_mirrored`** lets data reach a paused mirror when it resumes. The sockets do carry that data, and the promise has no narrower wording. Two new cases pin the boundary.
- **A frame without the right to send** was refused at once, and now decrypts if the right arrives within 1 s. The tests of both SDKs pin that second. A receiver cannot tell such a frame from one that the network delayed, so it gives a modified SDK nothing.
  No frame decrypts while the receiver's roster has its sender as only prepared (P9), and the refusal broke P5.

The others are as strict or stricter.

| Change | Judgement |
| --- | --- |
| Counts, pages, overlapping node faults, guests and pending joins of a town hall | Each judges more. The wait before the final guests belongs to a new assertion |
| The late kick's regression test | It has three new pauses of 1 s. The former test, unchanged, passes 20 of 20 runs |
| The timeout of the final reads | A state that was not read is `roster_unavailable` |
| Join traces, and the selection of a fault's target | They feed no rule, and the merge still compares the hosts' targets |
| A move in the checker | It leaves no record, and so begins no allowance. P8 exempts the device only for the node that it uses |
| The redirect's tests, and that of a resume in a late queue | They went with their mechanisms. The limit of 200 ms for a steered join became a count of the joins that the leader serves |
| `pairwise.test.ts`, `lobby.test.ts` | They count the same agreements in `deriveBits` |
| Merged and renamed test files | A comparison of all test functions and their build tags shows none lost. The merge of files removed no line of a test |
| The limit of resident huge pages | It is still 256 MiB |
| `docs/promises.md` | Links and line breaks, a new section on failures, and P8 in the wording of the requirements |

No scenario file changed.

## Doubts

- With a leader of this release and an edge of release 0.3, that edge dates a deferred ban from its own arrival, up to 2 s late. It needs an entry whose control parents are lost. No test was built.
- A device loses its connection if the move's target dies just after passing on the resume. `TestMovesSurviveTheLossOfANode` allows that reconnection, and the checker still judges it.
