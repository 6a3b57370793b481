# Retried requests misjudged a failure of the token function

**Found by** a model acting as tester.

**How it showed.** In TypeScript, one failed refresh ended `watchKnocks`, `waitForAdmission` and `getSfuTicket`. In Go, a sign-out made their equivalents retry for ever.

**Cause.** Connect gave the TypeScript failure the code `Unknown`, which no loop retries, and the Go sign-out the code `Unavailable`, which they all do.

**Fix.** TypeScript's interceptor reports any failure but a sign-out as `Unavailable`, which covers `followRosters` too. Go's `retryRequest` ends at a sign-out.

**Tests.** "a failure of the token function is retried, and a sign-out is not", and `TestRetriedRequestEndsAtASignOut`.
