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

## Third round

Another model, which wrote none of the code, reviewed the changes since commit `a5ba353`, and fixed what it
found. The fourth round checked those fixes. Each test below failed before its fix.

| Finding, as the test showed it | Fix | Test |
| --- | --- | --- |
| A surplus head hid a ban, once the ban's server had lost its disk and written a deeper branch | The graph keeps each event's parents, and resolves every hidden branch | `TestSurplusHeadDoesNotHideABranchThatItsServerLost` |
| One moderator could use up its server's reserve. The creator could then ban nobody, and no user of that server could leave the room | A share for each moderator, and a last part for the creator and for leaves | `TestModeratorsCannotUseUpTheReserveForModeration` |
| An origin that forked its own long stream took each tick's time for hashing. Waiting events stayed out of the graph, and an honest origin's digest stayed stale, which stops its renewals | Attaching goes first, hashing has time of its own, and origins take turns | `TestStaleDigestOfOneOriginDelaysNoOtherWork` |

The first fix has a price. Times are from a machine with a load average above 100, in a room of 20,000 events:

| Measure | Before | After |
| --- | --- | --- |
| Bytes for each event with every page in memory, without forks and with 20 to 30 heads | 268 and 276 | 272 and 380 |
| A control event while an origin has surplus heads at recent parents, three runs | 20 to 26 µs | 3.5 to 7.0 ms |
| The same at the oldest parents, without and with bans in the room, one run | 3.3 and 12 ms | 8.9 and 45 ms |

Two cheaper designs were rejected unbuilt. Each origin's list of branch tips has no bound that is independent of
the order of arrival. The deepest event of each stream would add up to 64 old states for each honest server.

### The second round's fixes

The digest, stream reuse, the charge of waiting events and the snapshots close their findings. The choice of heads
needed the fix above. The quota held against one server, but not against two; see the fourth round.

- `TestOwnStreamLimitRefusesJoins` went with the refusal, and its replacement demands more.
- `TestOwnStreamLimitDoesNotRefuseLeaves` had no replacement in which a lease fires at the limit. It is back, and passes.
- `TestHonestEventIsValidAtAnyHeadCount` kept its assertions, but under a head limit that no server uses. It now
  spreads its heads over several servers.

### The migration from store format 1

Three processes of `a5ba353` wrote three rooms with calls and a ban, and each was killed and restarted once. On the
same directories the present build showed identical rooms and histories, and the old build's three devices kept their
memberships. A staggered upgrade, with a ban on one side and a join on the other, converged. A wiped server recovered
from mirror records of the old build, and the old build refused the new format.

The unit test covered one invented row. `TestDatabasesOfFormat1OpenWholeAndConverge` opens two backups of the old
build, and fails if their digests are kept. Reading an event for the new digest took 16 µs, and hashing gets a third
of each tick, so a long history delays its room once, by about 1 s for 20,000 events.

### Read without a finding

| Subject | Why it holds |
| --- | --- |
| `paged` and the page file | Pages hold user IDs, event IDs and indexes, which the database has too, and no key. The file has the mode of Pebble's files, in a directory of mode 0700. A read is checked against a checksum in memory, and a failure restarts the engine |
| `tcp` | The pointer is converted inside the call of `RawSyscall6`, as `unsafe` requires. The descriptor is used only inside `RawConn` callbacks, and never blocks |
| `admission`, the idle deadline | A gate decides nothing about access. Only a complete frame lifts the deadline, and a first frame without a valid token closes the connection |
| Keep-alive decoding | It matches a whole last field, which counts towards the frame's limit |
| Delivery reports and conditional requests | They change resends and the early switch, never `valid_until`, the holders or the ratchet. A server's report counts only for its own members |
| Resumes after a lost disk | A false `unconfirmed_ms` gains a device what a join would. An unconfirmed member gets no key |
| `IsCoveredBy` lets a control stream be ahead | It skips that stream's digest only until the origin has fetched its lost events. Leaves are in call streams, whose digests must match. `TestBanInAForkedControlStreamReachesAPeerThatIsAhead` has a ban in such a fork |

## Fourth round

The third round left one finding open: two colluding servers could store any number of events, and 1,300 of them put
195 MiB of bodies in memory. A further model added a hard limit and moved excess bodies to disk; see
[awaited-events](awaited-events.md). The fifth round checked that fix, and the seventh closed what it left.

### The third round's fixes

That model wrote none of them. It read each, and then broke it on purpose to see a test fail.

| Fix | Reading | Mutations |
| --- | --- | --- |
| Hidden branches | Holds. The choice depends on depths and IDs only. A depth of 1 equals the removed `followsCreate`, since every other event needs a parent. A restore rebuilds the parents, so old snapshots stay valid | No hidden heads, and no limit on them: both fail |
| The reserve for moderation | Holds. The auth rules refuse a repeated leave and a ban of oneself, so neither drains the last part | Moderators get the whole reserve: fails |
| Stale digests | Holds within a room. Rooms share a tick in the order of a map, so an origin with stale digests in many rooms slows the hashing in others | Hashing first, and no turns: both fail |
| The assertion on `rejectedParents` in `expectEqualGraphs` | Stricter. It compares the parents of every event | A restore with other parents: fails |
| The one in `TestRejectedChainIsNoHeadAndAcceptsChildren` | Weaker. An empty map ruled out a second traversal, while a mark does so only if it is read | No marks: fails. Marks ignored: passed, and fails now that the test adds a second child |

## Fifth round

A model that wrote none of the fourth round's fix read it, and broke it on purpose.

| Part | Reading | Mutations |
| --- | --- | --- |
| The hard limit | Holds against one origin. An event is charged once, also when its stream reaches it later, and a load counts the same events. The limit counts the writers that the receiver knows, so it can refuse a parent until their events arrive | 100 times the limit, and two quotas: both fail |
| Headers of waiting events | The body is dropped last, so nothing reads an event that is not stored yet. A waiting ban beyond its origin's 32 MiB does not apply, which the threat model omitted and now says | Bodies are kept: fails |
| Loads | Store format 1 has the index by ID that they need | Waiting bodies are not read back: fails |

It found one defect. The queue of ready events retained the bodies of attached ones, which are no longer charged, for as
long as any event of the room waited. An origin could repeat that in each room.
`TestWaitingRemovalsRetainOnlyTheirBodiesUntilAttached` showed 16 MiB for 50 events.

The same model then paged event contents and the index of removals, and capped the page cache, also during a load; see
[graph-contents](../roster/graph-contents.md). A quota of removals takes 111 MiB after a restart, down from 1,411 MiB. The sixth
round checked that change.

## Sixth round

A model that wrote none of the paging of contents read it, and broke it on purpose.

| Part | Reading | Mutations |
| --- | --- | --- |
| Pointers into pages | No write follows a trim through an older pointer. Reads are safe, since a page's memory is never reused | A write after `countEvent`: fails. One after the trim of a restore, and a refused snapshot that keeps its pages: no test of the package restored with a cache, and two new ones fail |
| Partial power levels | The rules read only the sender's and the subject's level | No subject, no target in a replay, and a rank reused across senders or levels: all fail |
| Concurrent loads | Only the holder of the mutex uses the cache. Each thread can hold one room of 32 MiB of events outside the cap, which the docs omitted and now say | |
| An unreadable page | Stops the engine, also during a start | No recovery in `loadActiveRoom`: the load tests passed, and a new one fails |
| Changed assertions | As strict. They compare the summed runs by user ID, as they compared the map | |

It found two defects, both when a page write fails during a load:

- The cap no longer held. Evicted pages stayed in the write queue, and all 100 rooms of
  `TestLoadStopsWhenEvictedPagesCannotBeWritten` were loaded. A trim now stops the engine once that queue is full.
- Reads of the failed store can return `bad magic number`. The server took that for an operator's mistake and would exit,
  instead of waiting for disk space. A failed load now returns the store's first error.

The first version of that test passed without the fix, because those reads ended the load. It now has a second store.
`expectEqualGraphs` compares the elements of `parents` instead of its pages, so that it accepts a paged graph. The seventh
round checked these changes.

## Seventh round

A further model took the two findings that were still open: memory and stalls in proportion to a graph, and the split of
a room. [large-graphs](../roster/large-graphs.md) has the options and measurements. The eighth round checked these changes. Each test
below fails when its fix is taken out.

| Finding | Fix | Test |
| --- | --- | --- |
| A waiting event kept 320 bytes, and a load a header for each event | A paged index, and loads that read 1 MiB at a time | `TestIndexOfWaitingEventsLeavesMemory` |
| New: the quota counted the users of every origin, 1.2 MiB for 40,000 joins | Only local users are counted | The same |
| Page tables kept 2.8% of the evicted bytes | They are paged too | `paged`: `TestEvictedArrayKeepsATenthOfAPercentInMemory` |
| Each colluder had its own hard limit | One limit for the room | `TestHardLimitCoversAllOriginsAndARevocationDoublesIt` |
| Snapshots, member lists and lists of changes grew with the graph | Each has a cap | `room`: `TestNoSnapshotIsNeededJustAboveItsSizeLimit`, `TestMemberListIsRefusedJustAboveItsLimit`, `TestChangesOfOneEventAreBoundedAndKeepLocalJoins` |
| A load or a rebuild held the mutex | They run in the background | `recovery_load_test.go` |
| So did the resolution of a long fork | It is suspended between ticks | `TestLongResolutionDelaysNoOtherRoomAndYieldsToLocalEvents` |
| New, by reading: merges of long branches could overflow the 28-bit index of state blocks | The graph stops at half of that | `TestFullGraphAttachesNothingAndStillAppliesBans`, with a small limit |
| A split was permanent | Revoking the origin ends it | `TestRevocationEndsTheSplitOfARoom` |
| New: colluders' missing parents could displace an honest server's from the 64 of a request | The asked server's own go first | `TestWaitingEventsAgreeWithASearchInAnyOrder` |

Two smaller changes have no test of their memory: surplus heads are paged, and a load drops the encodings of live entries.

### The sixth round's fixes

| Fix | Reading | Mutations |
| --- | --- | --- |
| A trim stops the engine when pages cannot be written | Holds. Every trim runs under `recoverPageError`, and a failed writer keeps its pages readable | No panic: fails |
| A failed load returns the store's first error | Holds | The read's own error: fails |
| `expectEqualGraphs` | As strict. It compares every element of `parents` | |

### Changed tests

- `TestAwaitedEventsStayWithinTheMemoryBound` summed the events that `ReadRoom` returned. It now expects `ErrRoomTooLarge`.
- `TestUnreadablePageFailsTheLoadOfALargeRoom` waits for the background load, and takes the error from the stopped engine.
- Tests that rebuilt a graph under the mutex wait for the rebuild instead.

## Eighth round

A model that wrote none of the code reviewed the changes since commit `beb643e`, and fixed what it found. The ninth round checked
these fixes. `auth` and the dependencies had not changed, and were not read again. Neither were the changes inside `paged`, nor
those of `keyroute` and `web`. Each test below failed before its fix.

| Finding, as the test showed it | Fix | Test |
| --- | --- | --- |
| P4: a load dropped a peer's ban, and the room was then served at once. 16 s after the ban, a sender got a roster with the banned device, and its user read the room | Snapshots and requests wait for the peers | `TestBanDuringALoadPrecedesTheFirstSnapshotAndRead` |
| P4: one server's queue of slow events kept a promotion waiting, so the new moderator's acknowledged ban did not apply | Waiting events authorise each other | `TestBanByANewModeratorAppliesDuringALongResolution` |
| A waiting ban was authorised again only while another one applied, so it missed an attached promotion | Each change schedules a review | `TestWaitingBanFollowsTheAuthorityOfItsSender` |
| Suspended tasks of smaller rooms made a local ban fail in another room | The limit depends on the size class only | `TestPeersCannotTakeTheTaskOfALocalRequestInAnotherRoom` |
| During a load, a banned account could report departures there, and the start's window for reports stayed open in all rooms | Reports wait in the load, and are authorised after it | `TestLoadLetsNoFurtherAccountReportADeparture` |
| A failed WebSocket upgrade, which needs no token, stayed in the arrival tracker for good | The review of the promises fixed it at the same time | `gateway`: `TestFailedUpgradeIsNoLongerPending` |

Two options for the second finding were rejected unbuilt. A queue for each origin does not help once the promotion descends
from the slow events. Applying every waiting ban would let any server end any membership. The first version of the fix let a
repeated invite replace the moderator's waiting join, and needed that join in memory. Each has a test now.

### Read without a finding

| Subject | Why it holds |
| --- | --- |
| Cached checks in `keyring` | A block, a removal, a new key and a moved cipher each clear the slot. Every other check is a time, which `checkedUntil` holds. The whole sender ID is compared |
| Generations in place | A pending one takes the other lane. The counter continues across steps, and each step derives a new cipher |
| `kdf` | The saved states depend only on the zero salt. Each call restores them into a hash of its own, as `crypto/sha256` documents |
| The SDK's decoder | Public keys and key records alias the input, and are copied or decrypted before it is reused. Anything unexpected goes to `proto.Unmarshal` |
| The leave filter | The only write of a tombstone also sets its bits, and a room from the store always reads |
| The uptime cache | Linux adds a suspend to the wall clock too, which ends the cached offset. A wall step that cancels it hides it for at most 10 ms |
| `arrival`, `admission` | Neither decides access. Without a token, connections extend the grace period to 9 s at most |
| Healing by revocation, rebuilds | Only the signed directory raises the limit. Events during a rebuild apply to the previous graph and are replayed |

### Mutations and changed tests

Of 30 mutations, 22 failed a test of their package. These eight passed, and each fails a new or changed test now.

| Mutation | Test |
| --- | --- |
| A ratchet step starts an old replay window, and a reordered frame is not marked | `TestReplayWindowSpansRatchetStepsInAnyOrder` |
| A dropped cipher keeps its checked slot | `TestDroppedCipherIsNoLongerChecked` |
| Members are matched by a 32-bit hash alone | `TestIDWithTheHashOfAMemberIsUnknown` |
| The nonce omits the counter. The test of the RFC's vectors is skipped without their file | `TestEachCounterBitChangesTheKeystream` |
| Application data aliases the decoder's input | `TestApplicationDataOutlivesTheDecodersInput` |
| A suspended gate admits | `TestSuspendedLimiterAdmitsNobodyUntilItResumes` |
| A load reads any room at once | `TestAwaitedEventsStayWithinTheMemoryBound` |

The seventh round's version of that last test was weaker: it checked the store's limit, and not that a load uses it. It sums
the events of a real load again. `TestUnreadablePageFailsTheLoadOfALargeRoom` and the rebuild helpers are as strict as before.
They fail if a load's error is ignored, or if a rebuild gets no credit of the cache budget.

The threat model's "cannot delay a ban" had been narrowed to acknowledged bans. That matches P4, and the earlier sentence was
already false, since a resolution held the mutex. The narrower one was false too, as the first two findings show, and now names its limits.

## Ninth round

A further model took the two authorisation findings that the eighth round left open. [timely-bans](../roster/timely-bans.md) has the
options. The tenth round replaced the last three, with their tests. Each test fails when its fix is taken out.

| Finding | Fix | Test |
| --- | --- | --- |
| A local ban waited for a resolution | It is signed at one head | `TestLocalBanDoesNotWaitForAResolution` |
| P4: a ban beyond its origin's 32 MiB did not apply. New: at that bound it was not even stored | The room withholds confirmations | `TestBanThatCannotApplyWithholdsConfirmations` |
| P4: a new moderator's ban waited for a review | It is authorised on arrival, or else the same rule applies | `TestUnreviewedBanOfANewModeratorCountsAsUnapplied` |
| P4: the catch-up after a load failed open after 8 s. New: after 2 s if the peer's answer was slow | The same rule | `TestUnfinishedCatchUpWithholdsConfirmations` |

`GetRemovedPrefixes` lost its only caller, since a removal must now repeat waiting removals too. Its assertion in
`TestCallRemovalFollowsResolvedState` went with it. `TestLocalExclusionsDuringATaskKeepTheirOrderAndSurviveACrash` checks the repetition.

### The eighth round's fixes

That model wrote none of them.

| Fix | Reading | Mutations |
| --- | --- | --- |
| The catch-up after a load | Holds up to its timeouts | Snapshots do not wait, and reads do not: both fail |
| Waiting events authorise each other | Holds. Two passes do not settle three dependent events in reverse order, which now withhold confirmations | No overlay: fails |
| Each change schedules a review | Holds | None after an attach: fails |
| The limit on tasks | Holds. It counts the geometric mean of a size class, not the least size as its comment said | The former formula: fails |
| Reports of departures | Holds. Any account can fill the shared limit of reports during a load, as it can with an unknown room | No authorisation, and a window that a load keeps open: both fail |
| `TestAwaitedEventsStayWithinTheMemoryBound` | As strict as before the seventh round | A load reads any room at once: fails |

## Tenth round

A model that wrote none of the code reviewed the ninth round. The eleventh round checked its fix.

| Change | Finding |
| --- | --- |
| Local bans during a resolution | None. Tests catch the removal of the guards against an unban and against a dependent event |
| Withheld confirmations | **P5 defect**: two honest faults muted a room, and so could a kicked moderator's server. Bans are now [retained](../roster/timely-bans.md#retaining-instead-of-withholding) instead |
| Decoding in place (c5247d7) | No buffer is retained after its reuse. No test noticed a held key or a queued payload that shared its buffer; two now do |

`retained_test.go` replaces `withholding_test.go`, and seven of its tests failed before the change. Where a former test expected
an expired key, its successor expects the banned user off the roster and a fresh key. One assertion has no successor: that a ban which
precedes its promotion stops the keys until a review.

## Eleventh round

A further model reproduced the three open authorisation findings; [timely-bans](../roster/timely-bans.md#storing-instead-of-retaining-in-memory)
has the options. Each test failed before its fix. The twelfth round checked these fixes.

| Finding | Fix | Test |
| --- | --- | --- |
| P4: a ban waited for its sender's promotion and invite | The push carries them | `TestPushedBanCarriesTheAuthorityOfItsSender`, `TestRepeatedInviteAuthorizesABanDuringAReview` |
| P4: 1,631 of an origin's 3,259 bans applied | Authorised events are stored beyond the budgets | `TestOnlyAuthorizedBansExceedTheBudgetsUpToTheControlQuota` |
| P3: a restart forgot a ban after a gap, and an absent server never got it | It is stored, and answers repeat it | `TestBanAfterAGapSurvivesARestartAndReachesAnAbsentServer` |
| New, P4: earlier power levels that arrived later undid a waiting promotion | A sender's later event stays | `TestFetchedPowerLevelsDoNotReplaceLaterOnesOfTheirSender` |

The second test replaces `TestRetainedEventsAreBoundedForEachOrigin`, which demanded the finding. It still requires that no
unauthorised ban is taken, and checks the new bound.

It read three other changes without a finding: only resumes raise the bound of the grace period, a key is held for 10 s, and a large
call keeps its pairwise ciphers. A cipher is cached only after a complete agreement, and `freeMember` alone frees a slot.

## Twelfth round

A model that wrote none of the code reviewed the eleventh round. Each test failed before its fix. Nobody has reviewed these fixes.

| Finding | Fix | Test |
| --- | --- | --- |
| P1: a load that ended before the mirrors were replayed logged its deferred bans, which orders the run's segment too early | They are dropped and fetched, like any push at that time | `TestBanDuringALoadIsNotLoggedBeforeTheMirrorsAreReplayed` |
| P4: after a backward step of a sender's wall clock, its earlier waiting power levels won. The demoted user's ban applied, and the promoted user's did not | Sequence numbers order the events of one stream | `TestWaitingPromotionAppliesAfterABackwardClockStep` |
| Any member's server could repeat a retained invite, once the first was attached or while its sender's leave waited | The resolved membership counts, and the invite must enter the pending state | `TestMemberCannotRepeatARetainedInvite` |

- **Unauthorised events.** A ban of a user who never had the level is neither applied nor stored beyond the budgets. A demoted
  moderator's can be, until a review ends; see the [thirteenth round](#thirteenth-round).
- **Mutations.** The tests of `retained_test.go` and `moderation_exclusions_test.go` caught seven of ten.
  `TestBanAfterAGapIsForwardedOnceAndNotByItsOrigin` now catches two more. The filter of current cursors in `serveHistory` still survives.
- **The replaced test.** The successor is fair. It keeps the three senders and the load, fills both budgets, and fails without the
  check of authority or of the quota. Its bound is looser by design: the quota instead of 1 MiB, with no body in memory.
- **Mixed versions.** Three processes on loopback ran `beb643e` and `6f5f594`, once with the promoted moderator on each version and
  the other two servers on the other. The target was off the rosters when read 1 s after the ban, and the digests agreed after the ban
  and after an unban. These runs had no faults.

## Thirteenth round

A further model replaced the mechanism behind the four open authorisation findings; [timely-bans](../roster/timely-bans.md#proofs-instead-of-a-pending-state)
has the options. Each test failed before the change. The fourteenth round checked it.

| Finding | Test in `moderation_authority_test.go` |
| --- | --- |
| P4: a ban waited if its authority was longer than a push carried, or arrived out of order | `TestBanAppliesWithAuthorityOfAnyLength` |
| P4: a load kept 1 to 2 MiB of a peer's bans | `TestEveryBanDuringALoadAppliesAtItsEnd` |
| P3: an absent server got only 2 MiB of the events behind gaps | `TestAbsentServerGetsEveryExclusionAfterAGap` |
| A demoted moderator kept its level under its own waiting power levels | `TestDemotedModeratorCannotBanUnderItsOwnWaitingPowerLevels` |

- **The invariant.** `TestExclusionsApplyExactlyWithTheirAuthority` draws histories without forks, arrival orders, gaps, loads, rebuilds and
  false proofs. It also checks every intermediate state while the history is attached.
- **Mutations.** The tests caught 11 of 18 at first, and five new tests catch the others. The filter in `serveHistory` is needed, or events
  beyond a mark could fill a page, and now has a test.
- **Replaced tests.** `retained_test.go` became `moderation_exclusions_test.go`. Eleven tests of the deleted internals went: those of the pending state's
  order and review, retained invites, the assumed join, the buffer of a load and forwarding. `moderation_proofs_test.go` tests their subjects
  with proofs. A waiting promotion no longer authorises a ban unless a proof names it.
- **A changed assertion.** `TestOnlyAuthorizedBansExceedTheBudgetsUpToTheControlQuota` counts stored links and kept bans, since a ban after
  a gap no longer enters the log. Its quota is doubled, because unauthorised bans now count against their own origin.
- **Listing members** takes the mutex for 4,096 at a time, and sorts without it. With 250,000 members and a load average of 50, the longest
  page took 5 to 9 ms, and the whole list 250 to 334 ms.

## Fourteenth round

A model that wrote none of the code reviewed commits `56e493e` to `e0d4399`. `auth` and the dependencies had not changed since the
twelfth round, and neither they nor the cryptography were read again. The four findings are closed as they were stated.
Each test below failed before its fix.

| Finding | Fix | Test |
| --- | --- | --- |
| A user whose ban applied unattached still read the room, also between two pages of `GetRoom`, and its honest server signed its bans | Requests check the waiting bans | `TestUnattachedBanEndsItsTargetsAccessToTheRoom`, `TestGetRoomFailsIfAccessEndsBetweenPages` |
| An outsider's 512 MiB of false proofs were for each room whose ID it knew, so it could fill the disk | One quota over all rooms, and a small allowance in each | `TestProofsOfANonMemberShareOneQuotaOverAllRooms` |
| A relay could replace a disputed proof without end, and no quota counted the new nodes | A replacement that adds nodes is charged | `TestReplacedProofsOfARelayedBanCountTowardsTheQuota` |
| P3: a check that failed during a request was never disputed, so two honest servers differed until the graph changed | The end of a request schedules a review | `TestServersAgreeWhenAProofChangesDuringARequest` |
| P6: a small room replayed its stored proofs in one hold of the mutex. Replaying 1,000 bans under power levels of 127 KiB took 14.7 s | Such a room loads in the background | `TestSmallRoomWithStoredProofsLoadsInTheBackground` |
| P6: under those power levels, one page of 201 links took 3.0 s to build, which holds the mutex | A page ends after 100 ms | `TestProofPageEndsAtItsTimeLimit` |

Both times are single runs at the lowest priority and a load average of about 160, so they overstate an idle machine's.

- **The outsider's quota.** One quota over all rooms, joined or not, was rejected unbuilt: a hostile room's long proofs would
  displace an honest origin's in other rooms. A load cannot tell who has joined, so it has a threshold again, of 131,072 units for each origin.
- **Forks.** `TestForkedHistoriesAuthorizeNoFalseBanAndConverge` partitions two writers while a former moderator's server replays their events
  in false proofs. In 200 seeds, 685 forks dropped 658 bans. Each ban applied when it was made, no forged one did, and the servers converged. It fails
  if auth events go unchecked. Its demotion precedes the forks; the fifteenth round added one inside a fork.
- **Changed tests.** `TestOnlyAuthorizedBansExceedTheBudgetsUpToTheControlQuota` fails without the quota and without the check of authority.
  `measureGraphSize` counts the proofs: its test fails if a set copies stored events. `TestPagedGraphAgreesWithResidentGraph` trims
  where the deleted calls did. The deleted tests were read. Each has a successor or tested a deleted mechanism, except that a waiting
  promotion used to authorise a ban without a proof. That loss was part of the first finding of availability below.
- **The two limits.** Each has an inherent part, and each included a case that is not inherent.

## Fifteenth round

A further model closed two findings: stale power levels or a second unban counted as a change, and any moderator could lengthen a
new moderator's proof. It read the fourteenth round's fixes without a finding. The sixteenth round checked it.

**Invariant.** An unattached event has only the effect that its signer stated, and only if the signer may cause that effect.
Events now sign an [intent](../../../internal/graph/README.md#intents).

| Option | Outcome |
| --- | --- |
| Sign the changed entry and its new value | Rejected unbuilt. A demotion from 60 to 50 would undo a concurrent one to 0 |
| Also sign the replaced value, and require it | Rejected unbuilt. A proof would need every earlier change of that user, which any moderator can make before the promotion |
| Sign the user and the direction | Chosen. The last promotion is enough |
| Power levels without an intent count as a whole | Rejected unbuilt. It keeps the finding for old events. A malicious signer can instead delay a ban that needs its own change |
| A leave without an intent has no effect | Rejected unbuilt. A stored waiting kick would end at the upgrade |
| Search the chain of power levels for the promotion | Built first. After 131,072 changes of another user, one link took 25 to 77 ms under the mutex |
| A persistent trie of level changes | Chosen. That link takes 2.7 to 3.2 µs, or 13 to 14 ms if all changes demote the ban's target. Each change takes 160 bytes of pages |

Each range covers three runs at a load average above 30. A replay of 10,000 events took 0.27 to 0.30 s, against 0.21 s in earlier runs.

- **Further cases.** Attacking the invariant showed that a concurrent kick passed as an unban, that stale power levels also lowered a
  target, and that a target could lengthen the replay by an unneeded demotion of itself. `moderation_authority_test.go` has each.
- **Tests.** Five new tests fail under the former rules, where the target made the receiver replay 601 events instead of 2.
  Three mutations fail too: ignoring the direction, replaying unneeded events, and omitting a demotion's own demotion.
- **A replaced test.** `TestStalePowerLevelsAuthorizeNoBan` replaces `TestBanUnderStalePowerLevelsEndsWhenTheyAreAttached`, which demanded the defect.
- **A narrowed assertion.** Seed 75 of 200 failed in `TestForkedHistoriesAuthorizeNoFalseBanAndConverge`. The receiver had attached a demotion that
  lost to stale power levels on the origin, so the ban had applied through the defect. The receiver cannot tell that case from the attack,
  which is the first of the fourteenth round's inherent limits. `hasConflictingDemotion` exempts it.
- **A wrong guess.** The new fork test at first let the receiver attach the stale power levels, which then won the resolution and
  restored the moderator. Intents do not change that.

## Sixteenth round

A model that wrote none of the code reviewed the intents, up to commit `5957f79`. It did not read authentication, the cryptography or the
use of libraries again. Nobody has reviewed its fix.

**Fixed: a false proof made two honest servers differ.** A replay stopped at the first subset of auth events that permitted a ban, and that
subset included whatever earlier replays had authorised. An auth event could also revoke a permission. A new moderator that named its promotion and its
own leave, after a refused ban that named only the promotion, had its ban applied on one server. The other still refused it 15 s later.
An auth event now only grants, so the order is no input. `TestProofResultIsIndependentOfOtherProofs` and `TestFurtherAuthEventRevokesNoPermission` failed before.
Always replaying every named event was rejected unbuilt, because the target could lengthen the proof again.

- **False intents.** The auth rules and state resolution read no intent. A replay checks the stated change by the auth rules and ignores the other content,
  so an intent grants only what its signer could grant with a valid event.
- **The narrowed assertion.** In 200 seeds, `hasConflictingDemotion` exempted 8 of 5,103 bans, all in seed 75, and 7 of those waited. It never exempts
  the forged ban or the final comparison.
- **The replaced test.** Its predecessor demanded a false ban. It and both fork tests fail if a replay ignores intents.
- **The upgrade.** Two processes of `4758caf` wrote promotions, a demotion, bans and an unban, and were killed during a call. The current code opened both databases with the
  same 18 events, state, history and memberships. The listener decrypted every line, the bans held, and only the remaining moderator could ban. No event was waiting at the kill.
- **The checker.** Commits `89e3836` and `a928e81` were read without a finding. What a fault now excuses is a difference between a device and its server that is under
  10 s old, which P3 allows. The rules for overdue presence and absence did not change. An event that is acknowledged during the last read goes unchecked only
  once the time for further reads has ended.

## Seventeenth round

A model that wrote none of the code reviewed the changes from `5e4fcea` to `2a9eeb3`: [room version 2](../roster/required-intents.md), the
[resume mark](../failures/resume-mark.md), eviction and the dial schedules. Of the changes to large graphs it read only the proof search, the attachment and the snapshots.
`auth`, `sframe`, `keyring`, the link handshake and the dependencies had not changed, and were not read again. Each test below failed before its fix.

| Finding | Fix | Test |
| --- | --- | --- |
| P1, P4: a ban was acknowledged and then rejected, in either room version. It extended a local chain in which a ban of its sender had stopped applying | It waits for the task | `TestBanDoesNotExtendAChainThatBansItsSender` (`engine`) |
| The SDKs used any text as a mark. With `b.example/`, the TypeScript SDK's later dials would send their tokens to that host. In the Go SDK it reached the request line and ALPN unchecked | Only a DNS label is used | `TestMarkThatIsNoDNSLabelClearsThePreviousOne` (`client`), `connection.test.ts` |
| One API request protected its connection from eviction permanently, so one account could hold every descriptor | It protects for 10 s | `TestOneRequestOfAUserDoesNotHoldADescriptorUntilTheIdleTimeout` (`gateway`) |
| The mark was a construction of our own, with 48 bits of redundancy. No attack on it was found | RFC 5649, compared with OpenSSL | `TestMarkIsAnAESKeyWrapWithPadding` (`gateway`) |
| A `Host` with a semicolon, a comma or an asterisk entered the pages' Content-Security-Policy | Only a host name and a port do | `TestOnlyAHostNameEntersThePolicy` (`pages`) |
| A moderator could fill the power levels with entries of level 0, which setting that level did not remove | It removes them | `TestDefaultLevelRemovesAnEntryOfThatLevel` (`room`) |
| The build of `5e4fcea` would open a database with rooms of version 2 | Store format 3 | `TestFormat2ChangesOnlyItsVersion` (`store`) |

- **The format.** Raising only the constant would have repeated the migration from format 1, which erases the evidence of a disk loss. The store package of
  `5e4fcea` created a database, the current one migrated it, and the old one then refused it.
- **The two findings about intents are closed.** The new rule reads only the event, the state at its parents and the create event, so honest servers agree on it.
  The room ID is that event's hash, which excludes a downgrade.
- **Version 1 leaves no finding.** No release created such a room, and this code creates none. A malicious server can, but its user is then the creator, who may unban or kick anyone.
- **A promotion that its target undoes is inherent.** Without their ancestors, the concurrent power levels look like stale ones, which must not lower a target. The target
  gains nothing either: had it kept the promotion, that moderator could not have banned it at all.
- **A concurrent kick can replace a ban** in state resolution, despite its intent. Dropping that kick was rejected unbuilt: the design keeps Matrix's resolution, and the
  kick's sender may unban. The docs omitted it and now say so. They also claimed that a user cannot skip the gate for joins, which a false `is_rejoin` does.
- **Changed tests** are as strict. `TestAuthRules` now runs in version 1 only, but `TestGraphAgreesWithReference` fails if version 2 skips the rules for a ban.
  `BenchmarkListAuthEvents` began with a demotion that changed nothing, which version 2 rejects, and was corrected.
- **Dials** stay bounded in both SDKs, whatever a server answers. Each still verifies the certificate for the name that it dials.

## Inherent in the trust model

The threat model states each, with the operator's remedy where there is one. The eighth round agreed with these.

- Events at old parents, retired signing keys, a server that shows its users to some servers only, pins for one
  device ID, and the safety code's strength. That last one is a choice of length, and does not follow from whom the design trusts.
- Call history grows on disk at the rate limit. A server speaks for its own users, so invented calls look like real
  ones, and no acknowledged event may be lost.
- An origin can keep its own events from one server until another builds on them. It could as well not send them,
  and it affects no other origin's events.
- 24 accounts can use up their server's share for joins in one room. Events are never deleted, so some number of
  accounts fills any finite quota, and their own operator decides who has one.
- A member or a server that withholds acknowledgements delays a switch of keys until the deadline of P4. It looks
  like a slow device, for which P5 demands the wait.
- Colluding servers can split a room that one of them is in, until they are revoked. No limit that fits a machine prevents
  that for any number of colluders; [large-graphs](../roster/large-graphs.md#why-a-split-cannot-be-excluded) has the argument.
- A resolution takes time and memory in proportion to its fork, since state resolution replays it and no event is
  deleted. Colluders can make each take minutes, or fill the graph. The remedy is a new room.
- Each run after a revocation lets the graph grow by one hard limit. Ending a split needs the refused events.

The fourteenth round agreed with two more, for which the threat model has [the arguments](../../../docs/threat-model.md#delays-of-a-ban).

- The resolved state decides a conflict with an unattached event. Only their ancestors show the order, and P4 leaves no time for any number of them.
- A ban waits for the delegations on which it depends. A chain with an unchecked event looks like a forged one.

## Still open

The sixteenth round classified five limits of bans, of which two were findings in authorisation. Room version 2
[closes both](../roster/required-intents.md) in every room that this code creates. The [seventeenth round](#seventeenth-round) confirmed that, and left
no finding open in authentication, authorisation, cryptography or the use of libraries.

| Closed finding | Fix | Test |
| --- | --- | --- |
| P4: a ban waited for a change that it needed and that had no intent | Power levels are rejected unless their intent is their whole change | `TestAcknowledgedBanWaitsForNoLevelChange`, `TestEveryAcceptedExclusionHasAProof` (`room`) |
| An unattached unban without an intent counted as a kick | Another user's leave states `KICK` or `UNBAN`. Otherwise it has no effect, and is rejected | `TestUnattachedLeaveKicksOnlyWithThatIntent` |

The other three are [inherent in the design](../../../docs/threat-model.md#delays-of-a-ban), and are no findings.

| Inherent limit | Argument |
| --- | --- |
| Attached concurrent power levels can restore a demoted moderator | The design keeps Matrix's event types and state resolution v2.1, in which all levels are one state value and one event wins. Every server gets the same result. One state key for each user would end it, but is another design |
| A demoted moderator can ban under an explicit concurrent promotion | Someone with the authority signed that promotion, and it may win. Only its ancestors show whether it does, and another server can withhold those for longer than P4 allows |
| A moderator's own promoters can lengthen its proof | Any moderator may delegate, and the ban's origin is trusted only for its own users. So it cannot vouch for the chain, and the receiver has to verify every event |

Three older findings concerned availability only, and [turns](../roster/graph-turns.md) close them. That two colluders can split a room until one is
revoked is [inherent](../roster/large-graphs.md#two-colluders) in the bound on a room's size.

| Closed finding | Fix | Test |
| --- | --- | --- |
| One server's slow events delayed all other peers' room joins there, and a new moderator's ban whose origin was unreachable | Origins take turns. Any peer that has attached a ban proves it | `engine/waiting_turns_test.go` |
| Hostile rooms delayed the loads of honest ones. A rebuild kept its slot while it waited for the previous graph | Loads take turns within a memory bound, and a rebuild waits without a slot | `engine/load_scheduler_test.go` |
| A snapshot and the growth of an index held the mutex in proportion to the room | Both proceed in bounded steps | `engine/graph_snapshot_test.go`, `paged/indextable_test.go` |
