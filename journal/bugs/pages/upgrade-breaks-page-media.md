# After an upgrade, a page that was already open had no sound or video with LiveKit

**Found by** a model acting as tester, with release 0.4, a real LiveKit and Chromium.

**How it showed.** A resident waited for a closed hall while the server was upgraded. The page joined, and said "oc is not iterable". A rollback failed too.

**Cause.** The page loaded LiveKit's chunk only after the join. The new chunk linked against the old shared chunk, whose minified names had other meanings.

**Fix.** All of the page's own code is in `call.js`. The file that loads on demand has only livekit-client, under its version's name, so any release serves the right one or none.
If no node has it, the page reloads once, which returns to the call. `call-sfu.js` only reloads the pages of release 0.4.
Names with a hash were rejected: each upgrade would reload each waiting page. Loading LiveKit at once costs every guest 170 kB.

**Cost.** The first load grows from 132 to 140 kB compressed.

**Mixed nodes.** A balancer can take the page's files from nodes of different releases. By reading, this release's script failed on the HTML of 0.4, which lacks one link. It now runs on that.

**Still open.** By reading, the script of 0.4 does not start if an upgraded node answers its request for `call-chunk.js`. Only serving that release's chunk could fix it. A reload helps, as does the end of the upgrade.

**Tests.** `web/test/browser/hall-livekit.test.ts` and `web/test/pages/reload.test.ts`.
