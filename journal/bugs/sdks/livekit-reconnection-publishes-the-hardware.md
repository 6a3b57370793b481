# With LiveKit, a new floor or a reconnection published the hardware that the application had withheld

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** The floor was taken and given again, or the server and the gateway restarted. The receiver then played a microphone that `pauseUpstream` had muted,
and the real camera in place of a canvas that the application had published, or had set with `replaceTrack`.

**Cause.** A lost publication kept two facts only: the selection and `isMuted`. The next attempt always captured the hardware.

**The same kind, found by reading.** A track that the application had disabled or stopped was captured again, also by LiveKit's own full reconnection. A blur from `setProcessor` was lost.
`unpublishTrack` was ignored while a reconnection published the track again. The camera that `replaceTrack` had replaced stayed open after the call.

**Fix.** See [the design](../../decisions/interfaces/mutes-across-threads-and-connections.md). The first version reused a provided track whose publication had completed after the end of its connection, and sent nothing. It also left a track paused that was resumed between two publications. The new tests found both.

**Cost.** A provided track stays open without the floor. A pause becomes a mute at a reconnection, so `resumeUpstream` alone does not end it.

**Tests.** `web/test/browser/livekit-devices.test.ts`: "neither a new floor nor a reconnection sends what the application has withheld", and the extended random steps.
