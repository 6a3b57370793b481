# `Close` during a move crashed a Go application

**Found by** a model acting as tester.

**How it showed.** A nil pointer panic on the SDK's own goroutine, when `Close` came just as a move's WebSocket had opened.

**Cause.** `Close` drops the membership, and `sendResume` read it before it checked that the call had ended.

**Fix.** The check comes first. By reading, the SDK's other goroutines and methods already check before they use the membership.

**Test.** `TestMoveSendsNoResumeAfterClose`.
