# Smaller leads in the SDKs

Model testers listed these without a script. A model developer checked them.

## Fixed

| Lead | Cause and fix | Test |
| --- | --- | --- |
| `attachReceiver` never followed a membership that was already replaced | It learnt the device only from the present roster. The call now remembers its last 4,096 departed members. A membership that it never saw names no device, and still cannot be followed. | `web/test/node/sdk.test.ts` |
| `isMuted` was false for a sender that is joining, although `encrypt` fails | It was a constant. It now follows the entry, as in Go. | `web/test/node/sdk.test.ts` |
| The TypeScript lobby ignored retry hints | It dropped retryable errors. It now delays its next dial. | `web/test/unit/refusals.test.ts` |
| In Firefox a join took 12 s if a hung node shared its IP address with the others | Firefox connects one WebSocket to an address at a time, and the first dial to each URL had no probe whose answer would cancel the hung one. It now has one, without waiting for it, if another dial hangs. That costs one request. | `web/test/unit/failover.test.ts` |
| The shortest context aborted all concurrent `Leave` calls | See [the example that never hung up](gosdk-example-never-leaves.md). | `client/leave_test.go` |
| A forward step of the wall clock made a later join lose | See [the order of joins](../memberships/join-order-after-restart.md). Its reproduction passes. | `web/test/unit/session.test.ts` |

## Not changed

These were judged from the code, and not run.

- **The transform worker keeps the replay windows of departed senders** until the call ends. They hold no key, and a member whose entry expired
  returns with the same keys, which they still protect. The cost is memory for each sender that a receiver was attached to.
- **`omitLeavers` would hide a member after a false leave.** It records only the reasons that prove a committed leave, and such a membership never
  returns. Hiding is also the safe direction.
- **A pause of a follower for 4 s can end a call whose static token has expired.** The SDK replaces the silent connection, and the new one is refused.
  `docs/operator-guide.md#let-users-in` requires a valid token for each reconnection.
- **An `Error` can overtake a buffered first snapshot.** Before it applies a snapshot, a device sends no key or identity message that could be refused. Every other `Error`
  behind a snapshot is `UNAVAILABLE` without a delay, and closes the connection. The device then repeats its `Join`, as after a lost snapshot.
