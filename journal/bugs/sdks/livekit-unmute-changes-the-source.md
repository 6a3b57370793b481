# With LiveKit, an unmute opened another camera or microphone

**Found by** a model acting as tester, with a real LiveKit and Chromium. [The fix of the selection](livekit-devices-ignore-the-selection.md) had caused it, and release 0.4 passes.

**How it showed.** A user switched from one camera and microphone to another, muted and unmuted, and the first ones were captured.
An application published a canvas as its camera, turned that off and on, and the real camera was published.

**Cause.** Each unmute is a new capture. It used the options of the first `setCameraEnabled`, and knew nothing of the ended track's source.

**Fix.** The hardware of the next capture has one field, the room's capture defaults, which `switchActiveDevice` writes. The capture options, and each publication or restart of a captured track, write it too.
A track that the application has provided cannot be captured again, so it is muted and unmuted, as in release 0.4.

**Cost.** The source of a provided track stays open while it is off. The application owns it, and can unpublish it.

**Tests.** `web/test/browser/livekit-sources.test.ts`.
