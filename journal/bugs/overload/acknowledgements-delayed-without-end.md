# One edge's requests could withhold the others' acknowledgements without an end

**Found by** a model acting as tester, from the code. It was never released.

**How it showed.** In a test of the core, an edge's leave was not acknowledged while another edge's requests went on and the mirrors lagged. That edge's window then stays full, so its leaves and resumes wait.
Two runs of real processes with such a follower, one with a slow mirror and one with three busy peers, did not show it: their slowest leaves took 3.5 and 2.0 s.

**Cause.** Each join or update extends one delay for all edges, by up to 0.5 s from its own time. A follower of release 0.4 has no window, so its requests never let that delay end. Late peers cause the same delay.

**Fix.** An edge whose last acknowledgement is 0.5 s old gets one despite the delay.

**Cost.** Each edge can pass at least one window of joins every 0.5 s while peers or mirrors are late.

**Test.** `TestRequestsOfAnotherEdgeDelayAnAcknowledgementOnlyUpToTheLimit`.
