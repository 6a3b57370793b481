# The page's waiting room stayed on a lost node

**Found by** a model acting as tester, who killed the follower that had served the pages.

**How it showed.** The chair's list of knocks froze without an error, and an admitted guest stayed at "Waiting".

**Cause.** The page gave its requests one URL, and both waits repeat `Unavailable` for ever.

**Fix.** They get every URL that the `Client` knows. The test then showed that the guest had no media, because the page loaded its media worker only after the admission, from the lost node. It now does so at its start.

**What remains.** By reading, such a guest has no media in a room with LiveKit, whose code the page loads only once it knows the room's SFU. It must open the link at another node.

**Test.** "the waiting room and its guest move to another" in `web/test/pages/nodes.test.ts`.
