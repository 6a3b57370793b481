# The WebRTC worker kept its keys after a hang-up and close

**Found by** a model tester.

**How it showed.** After `leave()` and `close()`, a receiver went on decoding video until the sender rotated.

**Cause.** An attachment exports keys on events, and closing a call that had ended emitted none.

**Fix.** `close` emits `receiverKey` for each sender, so every engine that follows the guide exports an empty list. The Go SDK has no worker, and its
application calls `Close` itself.

**Cost.** None found.

**Test.** "an engine gets the key of a pinned sender, and loses it when the call is closed after a hang-up" in `web/test/node/sdk.test.ts`.
