# Devices kept a stale list of nodes

**Found by** a model tester, on real servers with `nodes.device_url` and no load balancer.

**How it showed.** Two of three nodes were replaced by the documented steps, and the third was then killed. All 10 of its devices dialled only dead URLs, and lost their memberships (P8).
After a staggered restart of all three, 1 or 2 of 10 did.

**Cause.** Only `Welcome` carried the URLs, so an open connection never learned of a new node. It also named only the nodes that had reported since this one's start, and the SDKs replace their list with it.

**Fix.** After a change, the gateway adds a `NodeList` to its answer to each device's next frame, which costs no packet. A node also stores the URLs of the other members, so its first `Welcome` after a
restart is complete. It no longer lists a removed node that is still in its `nodes.addresses`.

**Rejected.** A second `Welcome` would have reached the SDKs of release 0.2 too. But a client that joins on each `Welcome` follows that release's manual, which only tells it to ignore unknown messages.
SDKs that merge the lists would send tokens to removed nodes for ever.

**Wrong guess.** The first version also sent an empty list. A node has none while its store has failed, so its devices would have forgotten the others just when they needed them.

**Limits.** A device learns of a new node up to 4 s after its own node does. An SDK of release 0.2 still learns of it only when it reconnects.

**Tests.** `TestDeviceFailsOverToANodeThatItsWelcomeLacked`, `TestNodeThatRestartsAloneListsTheDeviceURLsOfAllMembers`, `TestChangedNodeURLsAreSentOnceUnlessTheyAreEmpty`, and the `NodeList` case of `web/test/unit/session.test.ts`.
