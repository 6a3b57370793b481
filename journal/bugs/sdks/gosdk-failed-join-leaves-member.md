# A join with the wrong user ID failed, and left a member

**Found by** a model tester, with a token of `@Bob` and `Options.UserID` set to `@bob`.

**Symptom.** `Join` failed, and the others listed the device until its lease fired.

**Cause.** With a known user ID, `Hello` and `Join` share a frame. The SDK saw the mismatch in `Welcome` and ended the call, but the server
had admitted the device. The TypeScript SDK did the same.

**Fix.** The Go SDK hangs up, and reports the mismatch when that is acknowledged or after 20 s. The TypeScript SDK writes the `Leave` before it
closes the socket, as it does when a page unloads. A user ID in `Hello` would not have helped with servers of the previous release.

**Cost.** The Go SDK's error takes one more round trip.

**Tests.** `TestJoinWithAnotherUsersTokenLeavesNoMember` in `client`, and `web/test/unit/refusals.test.ts`.
