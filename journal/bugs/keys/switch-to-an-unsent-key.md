# After a restart with a silent device, senders switched to a key that nobody had

**Found by** a model acting as tester, on real processes.

**How it showed.** About 5 s after a restart, `Decrypt` failed for 0.4 s between resumed devices of a call of 166, in which one listener had not resumed (P5).

**Cause.** A sender drew its pending key while the server was down, so the bundle was lost. When it resumed, its own origin was no longer fresh, and the call held that origin's
confirmation for the absent device. So it could not repeat the key. At the end of the hold the key's timeout of 4.75 s had passed, and `Poll` switches before it distributes.

**Wrong guess.** The report proposed a shorter hold. A trace showed that the timeout counts from the draw, which can precede the start by the whole outage. Any hold can thus outlast it.

**Fix.** In both SDKs, only the deadline switches to a key that has yet to be sent to the own origin or a fresh one. A repeated key then gets 2 s, or half of its remaining validity, before the switch that makes way for its successor.

The first version waited only for fresh origins, and its test failed in about one run in ten: a call of few senders also switches early during the hold, when the own origin has no confirmation.

**Not covered.** After a longer outage the old key's deadline can fall into the hold, and P4 then forces the switch. Frames are lost until the hold ends, at most 5 s after the start and so within P5's allowance.

**Cost.** After such a repetition the successor has up to 2 s less to arrive. No key is used for longer than its validity, so P4 is unaffected.

**Tests.** `TestRestartWithASilentDeviceLosesNoFrame`, and `web/test/unit/keyring-policy.test.ts`.
