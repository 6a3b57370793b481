# An exported key overtook a mute

**Found by** a model acting as tester.

**How it showed.** An application followed the example of exported keys, and muted while an export was deriving its key. Its worker got null and then that key, and was decrypted for 14 s.

**Cause.** The TypeScript SDK checked the right to send, and computed the validity, only before it awaited the secret. The refusal after the mute needed no derivation, and so arrived first.

**Fix.** Every export judges the right and the validity after its last wait. That includes receivers' keys, where a sender's loss of the floor could be overtaken in the same way.

**Test.** "an export or a frame that stopSpeaking overtakes fails", and its variants, in `web/test/unit/mute.test.ts`.
