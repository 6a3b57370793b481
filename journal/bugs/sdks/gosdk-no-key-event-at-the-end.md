# The Go SDK did not tell a media engine that its membership had ended

**Found by** a model tester, as a lead. A unit test confirmed it.

**How it showed.** After the end of a call `SenderKeyChanged` did not run, so an engine went on encrypting until its exported key expired. TypeScript emits `senderKey` then.

**Cause.** The event came only from the key ring, which an ended membership no longer consults.

**Fix.** A hang-up, the end of the call and an expired lease each run it once, if a key was exported. The manual now also says to export again before the validity ends.

**Test.** `TestEngineIsToldOnceWhenItsMembershipEnds`.
