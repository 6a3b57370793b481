# After `stopSpeaking`, a speaker was heard until the page's task ended

**Found by** a model acting as tester, with a real LiveKit and Chromium.

**How it showed.** A handler called `stopSpeaking` and then `confirm`. The receiver played all 8 s of the dialog, in 3 of 3 rounds.

**Cause.** The transform worker learned of a mute from a failed key export, which followed an event's microtask. No microtask runs before the handler returns.
With LiveKit, the mute of a provided track waited for a lock in the same way. In Go, `LiveKitKeys.CanSend` stayed true until `Run` had handled the mute, so for as long as an engine's method blocked.

**Fix.** The mute is posted to the worker before the call returns; see [the design](../../decisions/interfaces/mutes-across-threads-and-connections.md). `CanSend` reads a deadline that the call writes under its mutex.

**Cost.** One message for each sender at each mute and unmute. In Go, one atomic store for each frame.

**Tests.** `web/test/unit/mute.test.ts`, whose random test gives the worker a frame before the page's task ends. `TestCanSendFollowsAMuteWhileTheEngineBlocks` and `TestOnlyTheLatestCallTurnsSendingOn` in `client`.
