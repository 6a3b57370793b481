# An exported key outlived a leave by over 15 s

**Found by** a model tester.

**How it showed.** After a latency spike and a cut, Go applications with their own media engine used a key 15.8 s after a holder's leave.

**Cause.** A new holder lowers a key's validity without changing its index, and `SenderKeyChanged` reported only a new index. The TypeScript SDK reports both.

**Fix.** It also runs when the validity falls below that of an exported key, or the key is dropped. `GetRemainingValidity` lets an application read
`ValidUntil`, whose clock was not public.

**Cost.** The observer can run twice with one index, only for applications that export keys.

**Test.** `TestEngineIsToldWhenTheValidityOfItsKeyFalls`.
