# Scenarios and seeds on the fixed code

All ran on one machine with 32 cores, beside other work, at load averages of up to 83. Each seed ran once.

| Run | Seeds and commits | Result |
| --- | --- | --- |
| `busy-hour-small` and `busy-hour-small-crash` at 10,000 packets a second, `node-faults`, `partition`, `join-storm`, `leave-storm` | 9501 at d57b2b7, 9502 at 6fcee7d, 9503 at 9184fe2 | All 18 passed |
| An independent checker of clients' histories, with faults of a minority of nodes | 9511 to 9513 at 6fcee7d | Passed |
| `TestNodeSchedules` | 1,000 from 8200001 at 9184fe2 | 8200065 failed with [a blocked device](../../../test/known-issues/blocked-device-loses-its-node) |
| `TestModerationSchedules` | The same | 8200519 failed |
| `TestModerationSchedules` | 1,000 from 8300001 at cd75a53 | Passed |
| The first four scenarios above | 9601 at 8b06ebb | Passed |
| `TestModerationSchedules`, `TestNodeSchedules` | 400 each from 8400001 at 8b06ebb | Node seed 8400322 failed with a blocked device |
| The same tests | 400 each from 8500001 at cef0930 | Node seeds 8500090 and 8500216 failed with a blocked device |
| The same tests | 400 each from 8600001 at 43c871b | Passed |
| The first four scenarios above | 9701 at d0f414d | Passed |
| The independent checker, with faults of a minority of nodes | 5601 to 5603 at c64e936 | 5602 passed. The others reported live members as expired on a server whose last user had been kicked, which had therefore left the room |

Seed 8200519 was an error of the model. A joined user repeated `JoinRoom` during a kick and an invite, and the model expected that join to win, although it writes no event. The model was corrected, and the seed passes.

The expected failure `node-loss-under-a-packet-limit` passed once at 1885cc0, which failed CI. It then failed 96 of 96 runs, so the bug remains. The simulation's expected failures now run three times.
