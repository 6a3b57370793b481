# Checking the TypeScript SDK

No promise checker had judged the SDK that every browser uses, and nothing compared its state machine with the Go SDK's.

## The promise checker

[It](../../../web/test/promises/README.md) records a run against real servers, and judges the record afterwards.

| Option | Why not |
| --- | --- |
| Feed the Go checker | Its record comes from hooks inside the Go SDK, such as each keep-alive and key record. The TypeScript SDK would need them all |
| Judge during the run, as an earlier script did | A fault that is recorded later cannot excuse an observation, and the checker cannot be tested on a corrupted record |
| Virtual time | The servers are real processes |

A run cannot be much under 50 s, since P2 allows 30 s and P5 begins after 10 s. It makes about 11,000 checks of P3, 8,000 of P4 and 1,900 of P5.

**Long runs.** Seeds 101, 103 and 104 ran with 300 s of faults each, on three busy cores, and broke no promise. Nor did seeds 201, 202 and 204, with 160 s.

Seeds 201 to 204 first ran together on three cores, beside two browser tests and a Go test. Each then reported stale rosters or missing keys, up to 22 s after a fault, and nothing under P4 or P7 in the 40 lines that it prints.
The test's event loop lagged by 0.2 s or more in each turn, which the check for a single stall of 1 s missed. That is the likely cause, but the reports were not traced, and that load was not repeated. A steady lag now counts as a fault.

**What the first long runs reported, all of it the harness's fault.**

- 24 frames failed as `unknown-sender`. The checker lacked the Go checker's rule that a moderator's removal stops frames in flight. With that rule, the same seeds showed none.
- A member was missing whose lease had ended while it was cut off. The checker had relied on the device to learn of that, and it was closed first.

## Transcripts

Both SDKs replay [the same files](../../../client/testdata/transcripts/README.md). A line lists every effect of its step, and not selected assertions, so random transcripts can be recorded with one SDK and replayed with the other.
That found [the order of updates](../../bugs/sdks/go-updates-lose-their-order.md) and [nine smaller differences](../../bugs/sdks/transcripts-differ.md). The 22 transcripts of dialling showed none.

## Both invariants at random

The random tests of mutes had no reconnection in TypeScript, no change of role in Go, and no forged frame in either.
`TestOnlyTheLatestCallTurnsSendingOn` has 15 more seeds with those, and `web/test/node/invariants.test.ts` is new.

## "every codec" in `webrtc.test.ts`

It had failed once on a loaded machine, and that output is lost. On one core beside other tests it failed as "10 more frames on each track".
The receiver had decoded every frame that the sender had encoded, but Chromium's H.264 encoder made 9 frames in 33 s. So the test measured the encoder's speed.

The 10 s now bind a video track only once its sender has encoded 20 frames, and the counts of 200 packets and 200 frames are awaited instead of assumed.
The comparisons with the unencrypted link are unchanged. They remain statistical: on two busy cores, its H.264 track had 7 key frames, and the encrypted one 3.
