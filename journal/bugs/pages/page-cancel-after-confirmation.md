# Cancel did not cancel a confirmed ban

**Found by** a model tester, in Chromium against real servers.

**How it showed.** On a slow network, Cancel closed the confirmation of a ban that then applied. Its late answer closed the next confirmation.

**Cause.** All confirmations share one dialog, which stayed dismissible while its request was in flight. A lost answer was also worded as a failure.

**Fix.** The dialog has no Cancel and ignores Escape while it waits. An answer affects only its own confirmation. After a failure the button is
"Close", and a missing or retryable answer says that the outcome is unknown.

**Cost.** The dialog covers the page until the answer, for at most 10 s.

**Tests.** The first three of `web/test/pages/dialogs.test.ts`.
