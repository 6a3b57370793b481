# A click on a download link ended LiveKit's media

**Found by** a model acting as tester.

**How it showed.** The call stayed joined, but the member was neither heard nor hearing from then on. `pagehide` and `freeze` had the same effect.

**Cause.** LiveKit disconnects at `beforeunload`, and the attachment took that for the application's hang-up.

**Fix.** LiveKit ignores those events. Only the application's `room.disconnect` closes the attachment, and now does so between two connections too.

**Cost.** A closed tab that does not leave the call stays in LiveKit until its peer connection fails or its lease ends.

**Test.** "outlives a download" in `web/test/browser/livekit-devices.test.ts`.
