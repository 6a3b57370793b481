# The budget did not see the packets that its own host dropped

**Problem.** Three nodes with 800 devices were suddenly limited to 900 packets a second in all, by an `nft` rule on the output hook. Release 0.3 kept its promises. With heartbeats, senders were muted and devices
rejoined before any other fault, in 3 of 3 runs.

| Attempt | Result |
| --- | --- |
| No heartbeats | No overload, and 9 lost frames, in one run |
| No heartbeats for a minute after a loss, also without the exclusion of bad paths | The same overload, in 4 of 4 runs |
| A heartbeat margin of 0.7 s or 1.5 s, or slower dials | The same overload, in one run each |
| **Count data that waits unsent on an open, idle connection as lost** | No violation, in 3 of 3 runs |

The first guess was that lost heartbeats start redials before the node withdraws them. A trace then showed that the budget had measured no loss at all. TCP counts no retransmission for a packet that the
host itself refuses. Release 0.3 counts only retransmissions too, but has no heartbeats to withdraw.
