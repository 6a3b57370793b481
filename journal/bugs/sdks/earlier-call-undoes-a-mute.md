# An earlier or failed call undid a mute

**Found by** a model acting as tester, and by one that reviewed the code.

**How it showed.**

- In Go, `PrepareToSpeak` during an `Update` to a listener left the device transmitting, and another member decrypted its frames.
- In both SDKs, a `startSpeaking` that had failed or been aborted still unmuted the device later.
- In both, a sender went on encrypting until its update to a listener had been answered, which in an outage takes until its key expires.

**Cause.** Whether the device may send was derived from the acknowledged entry and from one flag that each start cleared for good. Go's waiting updates also proceeded in any order.

**Fix.** One predicate, `isMuted`, depends only on the application's calls, which change it before they wait. A start overrides it while it runs, and clears it only by succeeding before any later mute. A waiting Go update states the latest call's choice.

**Cost.** After a failed start, an update to a sender no longer unmutes. Only another start does.

**Tests.** `TestOnlyTheLatestCallTurnsSendingOn` and `TestPrepareToSpeakFollowsAnUpdateInFlight`, and the property test in `web/test/unit/mute.test.ts`.
