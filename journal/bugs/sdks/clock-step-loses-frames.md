# A forward step of the wall clock lost frames in the TypeScript SDK

**Found by** a model acting as tester, who shifted `Date.now` by 60 s in a device's process.

**How it showed.** During a prolonged rotation, the stepped receiver failed all 250 frames of a healthy sender for 5.3 s. A stepped sender was muted for 0.06 to 1.2 s.

**Cause.** The SDK counts a step as a suspend. That expired the generation which the sender still used, and a dropped generation is never installed again. The own key waited for the server's next frame, and only then for a keep-alive's answer.

**Fix.** Superseded generations and replay gaps age by the active time. No promise needs a suspend counted there: the newest generation has no expiry at all.
After a step, the call sends a keep-alive at once, and has the received keys exported again. The receiver now fails no frame, and the sender is muted for 44 to 50 ms in the same script.

**Still open.** That round trip, [which has no fix](../../../docs/known-issues.md#a-step-of-a-browsers-wall-clock). Node's `os.uptime` could tell a step from a suspend on Linux, but no browser has it. The Go SDK reads a clock that counts suspends.

**Tests.** `web/test/unit/key-ring.test.ts`, `web/test/unit/mute.test.ts`, and the expected failure `test/known-issues/clock-step-mutes-a-sender`.
