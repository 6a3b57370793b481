# The Go example of the manual never hung up

**Found by** a model tester, who ran the example of `docs/developer-guide.md` with a context from `signal.NotifyContext`.

**Symptom.** `Leave` returned the context's error, and the device stayed in every roster until its lease fired.

**Cause.** The example's loop ends only when its context has ended. `Leave` then queued its message and closed the connection before the
writer had run. A related lead was true too: the first of several concurrent `Leave` calls to time out ended the call for all.

**Fix.** A `Leave` whose context has already ended tries for 3 s, so programs that copied the example work unchanged. A hang-up in the
background would not do, because `Close` or the end of the process follows at once. Only the last waiting `Leave` ends the call.
The TypeScript SDK has neither fault: its signal ends only the wait.

**Cost.** Such a `Leave` blocks for up to 3 s if the server is unreachable.

**Tests.** `TestLeaveWithAnEndedContextHangsUp` and `TestLeaveOutlastsAConcurrentOneWithAShorterContext` in `client`.
