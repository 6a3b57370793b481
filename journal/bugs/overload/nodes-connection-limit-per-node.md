# Three nodes accepted three times an account's connections

**Found by** a model tester, on three real nodes.

**Symptom.** With `max_connections_per_user = 32`, 96 connections were accepted.

**Cause.** Each process counted only its own.

**Fix.** A node that has more than an equal share of an account's limit asks the others for their counts at each new connection, and they
then ask too. Counting on the leader would have added a round trip to every `Hello`, and state to every failover.

**Cost.** For such an account, a round trip between nodes, or 0.5 s while one is silent. Resumes [count too](resume-skips-connection-count.md). A node that is silent, or of
the previous release, counts as empty, and one that has restarted accepts its share before it asks.

**The request rate** had the same fault for joins, updates and identity requests. A node now reports them to the others without waiting, once
it has a twentieth of `request_burst`. Each node can thus exceed the limit by one such batch. The leader counts every API call as before, but
a follower does not charge its devices for the API calls that reached other nodes.

**Tests.** `TestConnectionLimitCountsEveryNode` and `TestRequestRateOfDevicesCountsEveryNode` in `internal/gateway`.
