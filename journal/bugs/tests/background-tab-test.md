# The test of a throttled tab failed now and then

**Found by** a model developer.

**How it showed.** On busy cores, `faults.test.ts` found its background tab woken once a second instead of once a minute.

**Cause.** Chromium applied the test's grace period of 2 s only to a tab that was hidden while it loaded. A tab that was hidden 3 s after its load kept a
longer one. Opening the tab in the background, or navigating it while hidden, did not help.

**Fix.** The test holds the page's style sheet back until the tab is hidden. Its assertions are unchanged.

**Cost.** None.

**Test.** The same test, three runs at once.
