# Review of buckets, unmuting, summaries and lobbies

A model that wrote none of these features read both SDKs, the edge and the key router against the promises, and then the changes to the checker, the scenarios and the tests.

## Faults

Each test failed before its fix. The TypeScript ring failed the transcripts of the first four too.

| Fault | Promise | Fix | Test |
| --- | --- | --- | --- |
| A bucket record that a later enrolment had overtaken did not open, and was acknowledged. Its generation can still be used, as an interim one. | P5 | A receiver keeps two bucket keys | `enrolment-overtakes-a-bucket-record` |
| Such a record caused no request either, because its generation was below the bucket key's. | P5 | Any generation that is neither held nor dropped is requested | `two-enrolments-overtake-a-bucket-record` |
| A sender whose entry had expired kept its buckets. After a leave, its next generation was used at once, so no plain record ended the enrolments, and every receiver had to ask. | P5's recovery | The enrolment is part of a member's delivery state, and is cleared with it | `sender-returns-after-its-expiry` |
| A new speaker's first key was ignored behind its own repetition, which had a later step. The held frames were lost although their key arrived. | P5 | A pairwise record can lower a held step. The replay windows stay | `repeated-key-overtakes-the-first` |
| A TypeScript lobby that reconnected while it computed an answer's IDs applied the next difference to the wrong roster. A leaver stayed listed under fresh confirmations, so it would get the first key. | P4 | A superseded answer is dropped | `lobby-room.test.ts` |
| A TypeScript lobby refused a call of over 20,000 memberships, where the limit is 24,000. | | One limit | The same |
| A page of a room that a new core had not adopted had the date of that core's last batch, so it could list a leaver. | P3 | Pages and additions share `getRosterTime` | `TestPageOfAPendingRoomHasTheDateOfItsLastUpdate` |
| Merged replies repeated the look-up of a room ID of any length for each sender. | | The ID's size is checked | `TestMalformedRepliesAreRefused` |

Three of these have one cause: the rings assumed that keys arrive in order, and keys that bypass the leader do not.

## The random schedules sent no bucket record

With the check for a bucket's intactness removed, `TestLargeCallSchedules` still passed. Its churn phase had no `Fraction`, so nobody left, and four seeds drew 13 bucketed generations
and reused no bucket. With churn, the checker reports that fault over 2,300 times in each of two seeds, as `P4.key_used_after_leave`. So it does follow bucket keys.
The test now requires checks of P4, and draws lobbies, summaries, speakers and nodes that only serve devices, which no large call had combined. Seeds 1 to 24 and 52000 to 52159 pass.

## What held, by reading

- **Nonces.** A lobby's draft passes its generation count to the ring, and never uses buckets, because its own entry does not accept them. An enrolment and a repair of one index differ in their nonces.
- **P4 and P7.** A bucket is used only if the count of its confirmed holders among the recipients is its size. Duplicated and reordered records add no holder.
- **Summaries.** A sender's outbox never follows one, on any node, and a resume in another view or on another replica gets a snapshot.
- **P9.** A lobby has no outbox. Its bundle is routed only under the attachment of the Join that it followed.
- **The 12-byte tag.** Both rings use it only for bucket records, and the kind fixes a record's size.
- **A downgraded peer** is sent no new record once its version is known. Records that were in flight fall into the allowance of its restart.

## The checker, the scenarios and the tests

No excuse was added, and that for a draining call's failover is gone. A new sender's 5 s and its held frames follow P5's text. The large scenarios' workloads are unchanged.

| Replaced or changed test | Verdict |
| --- | --- |
| `TestOnlyALargeDrainingCallMayMissFramesInAFailover` | Stricter |
| The relay's tests | Each has a counterpart among the router's |
| Those of the slow failover and of the long failover series | Regular tests now, with the same workloads |
| `TestSlowReceiverMissesNoFrameInTheRotationOfALargeCall` | Regular with the same link. Two hang-ups remain a known issue |
| `TestShortStallOfTheLeaderBeginsNoGracePeriod` | The same stall and assertions. It pauses one follower throughout, because elections start sooner |
| `TestJoinAfterARemovalsReceiptStays` | The join is 2 ms later, because the API now delays the receipt. `TestRandomRemovalsOfJoinsInTransit` covers the whole path |
| `TestWipedServerListsNoAbsentMember`, `TestLeaseFiresOnceWhileItsAccountIsRateLimited` | The same assertions, but only for room version 3, because they read the room as a user who has left |
| `TestFrameWithoutAKeyDelaysOnlyItsOwnSender` | The queue that it tested is now the SDK's `DecryptOrHold` |

## Left open

- The checker does not require moderators in a summary. Only the edge's tests do.
- After a move between origins, the Go ring keeps an enrolment's report ID, and the TypeScript ring does not. Only a report of the right origin confirms it, so either is safe.
