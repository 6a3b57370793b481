# A lobby without a connection presented its old preview as current

**Found by** a model acting as tester.

**How it showed.** 30 s after its server had crashed, a lobby of either SDK still said that nobody records, without an error. A lobby that an expired token had ended showed an empty preview, also without one.

**Cause.** Only a server's refusal set the error.

**Fix.** A preview has an error from 4 s after the last answer, whatever the cause, and keeps the error that ended its lobby. Requests are 2 s apart, so a preview without an error is at most 4 s old in a fault; the manual's "up to 2 s" ignored the round trip and faults. A limit of exactly 2 s would fail before every answer, unless all lobbies asked twice as often.

**Tests.** `TestPreviewHasAnErrorWhileItIsNotRenewed`, and "a preview has an error while its next answer is overdue".
