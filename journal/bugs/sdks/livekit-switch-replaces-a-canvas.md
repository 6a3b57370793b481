# With LiveKit, a switch of the device put the camera in place of a canvas

**Found by** a model acting as tester, from LiveKit's source. The test below then showed it with a real LiveKit and Chromium.

**How it showed.** An application published a canvas as its camera, and called `room.switchActiveDevice("videoinput", id)`. The canvas ended, and the real camera was sent.
LiveKit also calls that method itself when the list of devices changes.

**Cause.** LiveKit's `setDeviceId` restarts a track from the hardware, whoever provided it. Its other restarts check `isUserProvided`.

**Fix.** On a provided track, `setDeviceId` captures nothing and returns `false`. It first waits for a pending `replaceTrack`, which decides whether the track is provided.

**Cost.** An application that provides a track of `getUserMedia` must change its hardware with `replaceTrack`.

**Test.** `web/test/browser/livekit-sources.test.ts`: "switchActiveDevice keeps a canvas".
