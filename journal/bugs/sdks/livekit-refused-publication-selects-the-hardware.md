# With LiveKit, a refused publication put the camera in place of a canvas

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** An application had a canvas as its camera, which was on. It lost the floor, and called `publishTrack` with another canvas, which LiveKit refused.
With the next floor, the receiver played the real camera. Without the refused call, it played the canvas.

**Cause.** The new track ended the retained one at the start of its publication, and was forgotten at its failure. The selected device then had no track, so the hardware was captured.

**Fix.** A provided track that replaces a retained one is retained if its publication fails.

**Cost.** The refused track is published with the next floor if the device is on, although `publishTrack` has rejected.

**Test.** `web/test/browser/livekit-devices.test.ts`: "the hardware replaces no canvas after a refused publication".
