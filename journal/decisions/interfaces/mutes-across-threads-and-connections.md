# A mute holds across threads and connections

**Problem.** A tester heard muted users in three ways: [under a dialog](../../bugs/sdks/mute-waits-for-the-page-thread.md), [at an unmute](../../bugs/sdks/unmute-sends-earlier-frames.md) and [after a reconnection](../../bugs/sdks/livekit-reconnection-publishes-the-hardware.md).
The random tests had checked `encrypt` and four of LiveKit's methods, and always after the page's microtasks.

**The worker.** The right to send is a message of its own, which the call posts synchronously. Keys stay asynchronous. An outgoing frame passes only if it arrived and was encrypted within one period of that right.
The stream has no backpressure, since a queued frame would be judged by a later state. A reconnection or a rotation does not end the period, so P5 is unaffected.

- Rejected: a synchronous `senderKey` event. Listeners could re-enter the SDK, and the export is asynchronous anyway.
- Rejected: shared memory. It needs cross-origin isolation of the application.
- Not covered: the frames that are in the encoder at an unmute. An encoded frame has no capture time that all browsers state.

**LiveKit.** It keeps only `isMuted` when it replaces a source or a sender. So a paused, disabled or stopped track is muted just before that, and the existing rule for a muted track applies.
A camera or microphone that the application has provided is retained when its publication is lost, and published again while the device is selected. The hardware returns only after the application has unpublished it.
`unpublishTrack` is wrapped, and LiveKit's three own callers are marked, so the cause is known at once. That replaced a phase that guessed the cause one microtask later.

- Rejected: to refuse the hardware, and let the provided track end. It is as safe, but each new floor would turn a virtual background off.
- Rejected: to publish a clone. The application's `stop` and `enabled` would no longer reach it.
- Rejected: to publish a paused track as paused. LiveKit attaches the track to each new sender, and only then could it be detached.

**Cost.** The attachment depends on six more private members of livekit-client 2.26. The browser tests run them all.
