# The SDKs dialled a hung node again

**Found by** a model tester, in two ways, each with one stopped follower of three real nodes.

**Symptom.** Devices that had joined under another URL than the node's `device_url` resumed after up to 12 s. Of 30 concurrent joins on one
`Client`, three or four took 11 or 17 s.

**Cause.** The address book compared URLs as text, so it had the lost node twice. And all calls of a `Client` rotated one shared order, so
after two dials of other calls the hung node was first again. The TypeScript SDK had both faults, at 0.9 or 3 s for each wasted dial.

**Fix.** `Welcome.own_node_url` names the answering node, and a device avoids it together with the URL that it used. Each call also keeps
what it has tried since its last answer, and dials those last, oldest first. Skipping only the unfinished dials was rejected: with two URLs of which
one refuses, the other would wait 15 s for its second dial.

**Cost.** One field in `Welcome`. A server of the previous release lacks it, so the first case remains until the server is upgraded.

**Tests.** `client/redial_test.go` and `web/test/unit/failover.test.ts`.
