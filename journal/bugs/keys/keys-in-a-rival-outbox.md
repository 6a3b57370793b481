# Keys stayed in the outbox of a node that their device had left

**Found by** a model acting as tester, with `city-restarts` on separate machines (seed 30105). A few devices lacked a rotation's keys for about 10 s (P5, P8). Two nodes lost half of their CPU time to their hosts, and hundreds of devices had just left them.

**Cause.** A router holds a copy of a key only if the selected outbox is not connected. But two nodes can both claim a member as attached: a slow one attaches a resume that the device has already repeated elsewhere, and then has the later claim,
or it dies before it has heard of the move. Its outbox is never read, and the device's own request for unconfirmed keys has preceded those keys. The sender then switches at its deadline.
That run has no trace of single devices, so this is inferred from its times. The router's test shows the misrouting; the whole case was not reproduced.

**Fix.** When another node's attached claim ends over 250 ms after the local attachment, or its node is lost, the edge makes that conditional request again for its device.

**Rejected.** A second request by a timer in the SDKs would burden every restart. Rerouting the awaited parts fails if the router itself is the lost node.

**Cost.** One conditional request for each such move, and a pass over the claims when a node is lost.

**Not covered.** A third node's router that learns of both claims seconds late, and requests and reports for the member that went to the other outbox.

**Test.** `TestEndOfARivalClaimIsReported`, `TestEdgeRequestsTheUnconfirmedKeysOfItsDevice`.
