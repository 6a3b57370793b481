# Three nodes accepted three times an account's connections

**Found by** a model tester, on three real nodes.

**Symptom.** With `max_connections_per_user = 32`, 96 connections were accepted.

**Cause.** Each process counted only its own.

**Fix.** A node that has more than an equal share of an account's limit asks the others for their counts at each new connection, and they
then ask too. Counting on the leader would have added a round trip to every `Hello`, and state to every failover.

**Cost.** For such an account, a round trip between nodes, or 0.5 s while one is silent. Resumes never wait. A node that is silent, or of
the previous release, counts as empty, and one that has restarted accepts its share before it asks.

**What remains.** Each node still has its own rate for an account's joins, updates and identity requests. API calls are counted on the leader.

**Test.** `TestConnectionLimitCountsEveryNode` in `internal/gateway`.
