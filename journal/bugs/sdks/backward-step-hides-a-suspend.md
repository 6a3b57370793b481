# A backward step of the wall clock hid a suspend from a TypeScript sender

**Found by** a model acting as tester, with a real server and the TypeScript SDK in Node. The script shifted `Date.now` and `performance.now`, and blocked the thread for the suspend.

**How it showed.** A sender was cut off, a member left, the sender's clock was set back by 60 s, and 1.5 s later it was suspended for 17 s.
The leaver decrypted a frame that a `FrameEncryptor` made 18.5 s after the leave (P4). `call.encrypt` refused.

**Cause.** An exported key had one deadline on each clock. The step postponed the one, and the suspend the other.

**First fix.** Each use of the key lowers its deadline on the wall clock to the validity that remains on `performance.now()`.

That left a step which the SDK cannot see before the suspend: both ways to encrypt then used the key 17.1 s after the leave.

**Second fix.** A script sees only the sum of a suspend and a step, so any jump between its two clocks can hide a suspend of any length. That includes a small forward jump: a suspend of 17 s with a step of -10 s looked like one of 7 s.
A jump of 0.75 s or more now advances the SDK's clock by at least 15 s, and ends an exported sender key. It is measured between consecutive readings, so a drift is none.

**Rejected.** Ignoring backward steps keeps P5 for a running sender, but P4 has no exception. Counting only backward jumps leaves the case above.

**What remains.** A step that equals the suspend: [no fix is possible](../../../docs/known-issues.md#a-suspend-that-neither-clock-of-a-browser-shows).

**Cost.** Each step of 0.75 s or more mutes a sender until its server has answered a keep-alive. Before, only forward steps of about 10 s did. A browser's rounding of the clocks can end a key up to 200 ms early.

**Tests.** `web/test/unit/key-validity.test.ts` and `time.test.ts`.
