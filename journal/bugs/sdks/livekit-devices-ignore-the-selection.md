# LiveKit sent or captured a device that was off, and lost one that was on

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** The SFU's unmute turned on a microphone and a camera. A mute during a full reconnection was lost. A floor that was lost during a reconnection left both devices captured after the hang-up.
A floor that was lost during a publication left the speaker unheard at later floors.

**Cause.** The attachment took LiveKit's state for the application's choice, and reached tracks only through publications, which LiveKit lacks while it publishes.

**Fix.** The attachment [owns the tracks and the selection](../../decisions/keys/livekit-frames-and-devices.md), and ignores the SFU's unmute. It reconnects when the SFU refuses a publication.

**Cost.** Turning a device on is a new capture and publication: 404 instead of 164 ms at a round trip of 100 ms. A speaker who loses the floor within a round trip of publishing loses the others' media for one reconnection.

**Tests.** `web/test/browser/livekit-devices.test.ts`, which includes seeded random runs.
