# A shortage of packets outlasts its cause

**Found by** a model acting as tester, in `peak-faults` on separate machines (P3, P5, P6).

**How it showed.** A machine with 15,000 devices lost half of its CPU time, and so of its network's capacity. It never recovered, although its servers' budgets stood at their floors.

**Cause.** Three loops sustained the load. Devices dialled twice a second on a path that lost or queued packets, and each dial costs up to 25 packets. A queue lengthens TCP's timeout, so
the server saw no retransmission within 0.3 s and kept its rate. And the floor of one packet for each device, with its acknowledgements, exceeded what was left.

**Fix.** [Both SDKs back off on a congested path, the server counts overdue acknowledgements, and a heavy loss lowers the floor](../../decisions/failures/congestion-backoff.md).

**Cost.** A device that has been on a congested path for 7 s or more can return up to 9 s after the congestion's end, if its old connection is gone.

**Tests.** `client/congestion_test.go`, `web/test/unit/congestion.test.ts`, `TestLastingHeavyLossTakesTheRateBelowTheFloorUntilItEnds`, `TestOverdueAcknowledgementIsALossOnlyOnAShortPath`.
