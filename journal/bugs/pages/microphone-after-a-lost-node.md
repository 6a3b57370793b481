# The microphone failed after the loss of a node, and outlasted Hang up

**Found by** a model acting as tester. The delay at Hang up was found by a model that read the page.

**How it showed.** After the loss of the page's node, or one press in an outage, Microphone failed until a reload, and blamed the browser's permission.
Hang up left the microphone on for as long as a typed message waited to be sent.

**Cause.** The page fetched its worklet at the first press, and an audio context remembers a failed URL. It ended the capture only with the call.

**Fix.** The worklet, and LiveKit's transform worker, load at the join. A retry has a URL of its own. Hang up closes the media first.

**Cost.** Each page has a suspended audio context from its join on.

**Tests.** `web/test/pages/microphone.test.ts`.
