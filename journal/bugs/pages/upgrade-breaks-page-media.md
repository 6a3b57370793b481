# After an upgrade, a page that was already open had no sound or video with LiveKit

**Found by** a model acting as tester, with release 0.4, a real LiveKit and Chromium.

**How it showed.** A resident waited for a closed hall while the server was upgraded. The page joined, and said "oc is not iterable". A rollback failed too.

**Cause.** The page loaded LiveKit's chunk only after the join. The new chunk linked against the old shared chunk, whose minified names had other meanings.

**Fix.** All of the page's own code is in `call.js`. The file that loads on demand has only livekit-client, under its version's name, so any release serves the right one or none.
If no node has it, the page reloads once, which returns to the call. `call-sfu.js` only reloads the pages of release 0.4.
Names with a hash were rejected: each upgrade would reload each waiting page. Loading LiveKit at once costs every guest 170 kB.

**Cost.** The first load grows from 132 to 140 kB compressed.

**Not done.** Behind a balancer that picks a node for each request, `index.html` and `call.js` can still come from different releases. That was not tried.

**Test.** `web/test/browser/hall-livekit.test.ts`.
