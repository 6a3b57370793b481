# `rollcall cluster` could pick a port that browsers refuse

**Found by** a model developer, when the page tests of one file failed with `bad port` and passed in the next run.

**Cause.** Free ports were drawn from 10000 to 16383, and `fetch` refuses port 10080. The failed run did not print its port, but Node gives that error for it.

**Fix.** The range starts at 10081.

**Test.** `TestNoReservedPortIsBlockedByBrowsers`.
