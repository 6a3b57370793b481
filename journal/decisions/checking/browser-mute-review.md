# Review of mutes, provided tracks and clock steps in the TypeScript SDK

A model that wrote none of these changes read them, and tested them against real servers, with LiveKit and Chromium for the media.

**Found.** [A refused publication selected the hardware](../../bugs/sdks/livekit-refused-publication-selects-the-hardware.md), [an early processor was dropped](../../bugs/sdks/livekit-published-processor-is-dropped.md),
and [a backward step hid a suspend](../../bugs/sdks/backward-step-hides-a-suspend.md), which is fixed only in part. P4 held after a suspend of 17 s alone, and with a step of 60 s or -3 s.

**Changed tests.** `package.test.ts`, `livekit-example.test.ts`, `session.test.ts` and `late-frames.test.ts` keep each earlier assertion.
`session.test.ts` delivers one more frame, which a late snapshot now needs. `package.test.ts` takes `@types` from the checkout, and `ws` from the guide's command.

**Leads not followed.**

- A first `publishTrack` of a canvas that fails while the camera is selected leaves the hardware to be captured.
- `pauseUpstream` while the browser has muted the source is not recorded, and `setProcessor` may give a paused sender a track.
- `switchActiveDevice`, or a change of the default device, on a provided track.
- A page of this release with a worker of release 0.4, behind a load balancer.
