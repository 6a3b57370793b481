# With LiveKit, a processor that was set before the publication was dropped

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** An application created its camera's track, set a processor such as a blur, and published the track, as after a preview. It turned the camera off and on.
The receiver then played the unprocessed camera. With the processor set after the publication, it played the processed one.

**Cause.** `DevicePublisher` learnt of a processor only by `TrackProcessorUpdate`, and listened from the end of the publication.

**Fix.** It reads the processor of the application's track at the start of its publication, and listens from then on.

**Cost.** None on a hot path.

**Test.** `web/test/browser/livekit-devices.test.ts`: "the camera keeps a processor that was set before its publication".
