# With LiveKit, a screen or the application's own track was sent after it was turned off

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** A `MediaStreamTrack` whose publication was pending was heard after `setDevices({ microphone: false })`, and stayed captured after the hang-up.
A screen was shared after `setScreenShareEnabled(false)` if its picker stayed open for 10 s more. During a reconnection, that call let the screen be published again, and ended it after 389 ms.

**Cause.** The attachment learned of such a track only at the end of its publication. It left screens to LiveKit, which waits for the picker or the reconnection, and gives up after 10 s.

**Fix.** The attachment wraps the track itself, before the publication. `ScreenPublisher` ends a share without waiting, and stops what an earlier picker returns.

**Tests.** `web/test/browser/livekit-sources.test.ts`.
