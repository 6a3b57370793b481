# Can the tests fail?

Each rule was broken in a copy of commit cf73e44, one at a time, with `go test -overlay`. Only
`internal/simulation` was run, without its four slowest tests. "Seeds" counts the 16 quick seeds that failed.

| Rule | Change | Seeds | Scripted tests that failed |
| --- | --- | --- | --- |
| fsync | `Store.Sync` passes `pebble.NoSync` | 0 | `TestAcknowledgementSurvivesPowerLossWithoutAnyOtherCopy` and 3 more |
| fsync | The committer does not call `Store.Sync` | 0 | The same 4 |
| `valid_until` | `useCurrent` does not compare it with the time | 4: `P4.key_used_after_leave`, `P4.departed_decrypted` | `TestSenderWithoutSignallingLocksOutALeaver`, `TestFrozenDeviceKeepsItsLeaseBrieflyAndLaterRejoins` |
| Fresh renewal | `Origin.Follow` and `creditRenewal` accept an old one | 0 | `TestJoinThatArrivesLateIsNotShownBeforeItsLeave` |
| Recovery wait | `checkCatchUp` waits for no peer | 0 | `TestReturningServerNeverAnswersFromAnOldRoster` |
| Recovery wait | Devices get no grace period after a start | 5: `P6.wrongful_leave` | `TestWrongWallClocksBreakNoPromise` and 5 more |
| Mirror catch-up | `Replay` discards its payload | 1 | `TestLostDiskGetsBackARoomThatNoOtherServerIsIn` and 5 more |
| Mirror catch-up | The engine does not wait for `WaitRecovered` | 1: a ban refused in a forgotten room | `TestLostDiskGetsBackARoomThatNoOtherServerIsIn` and 2 more |

The quick seeds alone miss three rules, because another mechanism hides each. Mirrors and peers bring back
what a missing fsync loses, so that test uses a lone server. A cut link is dropped after 3 s with all that it
held, so an old renewal arrives only if the delay grows in steps below that timeout. And an empty roster just
after a start is inside the checker's 10 s allowance, so that test polls every 10 ms.

The first thirteen fixes in [simulation](simulation.md) were reverted in the same way. Twelve failed their regression
test. The pause of key requests did not, since the backlog sometimes drains in time without it, so it got a
unit test in `internal/keyroute`.

The runs also showed `TestLeaseFiresOnceWhileItsAccountIsRateLimited` failing under unrelated changes. It
slept for exactly the server's idle timeout, and its next request crossed the close of the connection. The
simulation's HTTP client now closes idle connections first, as the SDK does.
