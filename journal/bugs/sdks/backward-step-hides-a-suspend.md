# A backward step of the wall clock hid a suspend from an exported key

**Found by** a model acting as tester, with a real server and the TypeScript SDK in Node. The script shifted `Date.now` and `performance.now`, and blocked the thread for the suspend.

**How it showed.** A sender was cut off, a member left, the sender's clock was set back by 60 s, and 1.5 s later it was suspended for 17 s.
The leaver decrypted a frame that a `FrameEncryptor` made 18.5 s after the leave (P4). `call.encrypt` refused.

**Cause.** An exported key had one deadline on each clock. The step postponed the one, and the suspend the other.

**Fix.** Each use of the key lowers its deadline on the wall clock to the validity that remains on `performance.now()`.

**Still open.** A step that the SDK cannot see before the suspend: see [its test](../../../test/known-issues/backward-step-hides-a-suspend). Both ways to encrypt then used the key 17.1 s after the leave.

**Cost.** Not measured; the check reads the same two clocks. A browser's rounding of them can end a key up to 200 ms early.

**Test.** `web/test/unit/key-validity.test.ts`.
