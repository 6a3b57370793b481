# Of two joins in one millisecond, the earlier could replace the later

**Found by** a model acting as tester.

**How it showed.** A TypeScript client started two joins in one task, as React's StrictMode does. In about half of the trials the second ended as `REPLACED`.

**Cause.** Both stated the same `decided_at_us`, since `Date.now()` has only milliseconds, and the last to arrive won.

**Fix.** The microseconds count the page's joins within one reading of the clock.

**Test.** `web/test/unit/join-order.test.ts`.
