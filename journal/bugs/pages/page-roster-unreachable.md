# The roster could not be reached in a short window

**Found by** a model tester, in Chromium against real servers.

**How it showed.** At 667 by 375 pixels the page showed only the messages.

**Cause.** The style sheet hid the roster unless it had the focus, which a hidden element cannot get.

**Fix.** From a width of 560 pixels the cards are side by side. In a narrower window the roster is below the messages, and is scrolled to.

**Cost.** None.

**Tests.** The last of `web/test/pages/input.test.ts`.
