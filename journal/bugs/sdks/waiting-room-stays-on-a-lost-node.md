# The page's waiting room stayed on a lost node

**Found by** a model acting as tester, who killed the follower that had served the pages.

**How it showed.** The chair's list of knocks froze without an error, and an admitted guest stayed at "Waiting".

**Cause.** The page gave its requests one URL, and both waits repeat `Unavailable` for ever.

**Fix.** They get every URL that the `Client` knows. The test then showed that the guest had no media, because the page loaded its media worker only after the admission, from the lost node. It now does so at its start.

In a room with LiveKit, the guest still had no media, because the page loaded that code only once it knew the room's SFU. On a server of several nodes, it now loads it while it waits.

**Cost.** Such a guest downloads LiveKit's client even if the room has no gateway.

**Test.** "the waiting room and its guest move to another" in `web/test/pages/nodes.test.ts`, and "a guest whose node is lost" in `web/test/browser/hall-livekit.test.ts`.
