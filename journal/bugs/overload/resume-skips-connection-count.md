# A pipelined `is_resume` skipped the connection count of the other nodes

**Found by** a model tester.

**How it showed.** As a lead, from the code. In the test, three nodes accepted 15 such connections of an account whose limit was 9.

**Cause.** A resume was counted on its own node only, so that it never waited.

**Fix.** It is counted like any connection, and keeps its allowance of one further connection for each membership.

**Cost.** A resume of an account that is above its share on some node takes a round trip between nodes, or 0.5 s while one is silent.

**Test.** `TestConnectionLimitOfResumesCountsEveryNode` in `internal/gateway`.
