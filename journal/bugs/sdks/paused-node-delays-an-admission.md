# A knocker on a paused node learnt of its admission late

**Found by** a model acting as tester (K105).

**How it showed.** The guest learnt of it after 12 to 15 s, against P8's 10 s.

**Cause.** Both SDKs exempted a knock from the probes of other requests, which would be one a second for each guest. Only its timeout of 15 s remained.

**Fix.** A knock probes its node every 6 s, if the SDK knows another URL.

**Cost.** One `HEAD /healthz` for each wait of 10 s. A shorter wait was the alternative, but each wait is a request to the event loop, and a probe is not.

**What remains.** Behind one URL, a knock [has only its timeout](../../../test/known-issues/balancer-keeps-a-knock-on-a-hung-node). Probes there need new connections, which a whole waiting room would open during an overload.

**Tests.** `TestKnockerOnAPausedNodeLearnsOfItsAdmissionInTime`, and "a knock leaves a hung node" in `web/test/unit/failover-table.test.ts`.
