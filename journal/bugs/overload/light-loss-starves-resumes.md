# A light packet loss after a restart left the resumes 20 s

**Found by** a model acting as tester, with `peak-faults` on separate machines (seed 30101). A server of one node and 17,600 devices resumed 3,300 a second for 3 s, and then 900 a second until 25 s after its start.
That broke P5, and leases fired from 22.6 s (P6). Its machine retransmitted 6 to 16% of about 120,000 segments a second throughout.

**Cause.** Any loss over 4% lowers the packet budget, down to one packet a second for each device. Packets that cannot wait use that up, so each class gets only its minimum share, and that of the resumes admits 5% of the devices a second.
That is 880 of 17,600. The budget paced only a small part of that machine's packets, so the low rate relieved little. That run has no trace of the rate; the one below shows the same curve at the floor.

**Fix.** While resumes would wait over 1 s, a measured loss under 25% lets the rate grow to four times that floor.

These are real processes with 3,000 devices and a crash of 3 s, once each. The generator lagged by 3 to 6 s at its 99th percentile in each, so only the large difference counts.

| Both directions of the server's ports | Before: half resumed; the last, s | After |
| --- | --- | --- |
| Lose 8% at random | 6.9; 21.6 | 2.9; 6.3 |
| Share 10,000 packets a second | 5.1; 10.2 | 3.9; 10.1 |

**Wrong guess.** A first reproduction under a limit took 37 s with half of the capacity unused, which looked like a slow recovery of the rate. A trace showed the rate at its ceiling and no queue: the generator had lacked CPU time.

**Rejected, by reasoning.** A larger minimum share for handshakes would leave their snapshots waiting beyond the devices' timeouts. A jump to the higher rate would repeat a large overshoot on a host with a hard limit.

**Cost.** A host with a hard limit can lose about an eighth of its packets for as long as resumes wait. The overshoot that began that run's losses is unchanged.

**Test.** `TestLightLossLeavesWaitingResumesARateAboveTheFloor`.
