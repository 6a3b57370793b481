# An unmute sent up to 500 ms of sound from before it

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** A muted device published its microphone, and unmuted 400 ms later. The receiver played a tone that had ended 200 ms before the unmute, in 5 of 5 rounds.

**Cause.** A new transform was never told that the device was muted, so it held its first frames for the key. A listener's transform did the same. Frames that queued behind one that waited for the page's answer about the codec were judged only afterwards.

**Fix.** A transform starts closed, and judges each frame when it arrives; see [the design](../../decisions/interfaces/mutes-across-threads-and-connections.md). The Go SDK holds no outgoing frame.

**Tests.** The random test of `web/test/unit/mute.test.ts`, which attaches senders at random steps.
