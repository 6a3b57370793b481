# A timeout in the token function ended TypeScript's retried requests

**Found by** a model acting as tester.

**How it showed.** A token function whose `fetch` had `AbortSignal.timeout` timed out once. `watchKnocks`, `waitForAdmission` and `getSfuTicket` ended with the code `Canceled`.

**Cause.** [The earlier fix](token-failures-in-retried-requests.md) passed `Unavailable` to `ConnectError.from`, which ignores that for a timeout, an abort or another `ConnectError`.

**Fix.** The interceptor constructs the error.

**Test.** "a failure of the token function is retried, and a sign-out is not", which now has both kinds.
