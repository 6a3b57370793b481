# Pasted text was cut, and a second Send was ignored

**Found by** a model tester, in Chromium against real servers.

**How it showed.** Text over 2,000 characters was cut without a word. A quick second click on Send did nothing.

**Cause.** `maxlength` truncates a paste, in the name and the reason too. The guard against double clicks covered Send.

**Fix.** The three fields use `pattern`, so the browser keeps the text and names the limit. A received message that is too long to show says so. Two
clicks within the message form both count.

**Cost.** None.

**Tests.** `web/test/pages/input.test.ts`.
