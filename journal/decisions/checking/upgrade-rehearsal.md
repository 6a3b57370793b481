# The upgrade from release 0.3 on real processes

**Problem.** Tests covered each step of the upgrade, but nobody had followed the changelog with the released executables. A model that wrote none of the product did, on one machine.

**Setup.** Five servers of 5db3917, one with three nodes. Their rooms had versions 2 and 3, with bans, kicks, levels and locks, and each server had a suspension. In two calls, 13 devices of both releases' Go and TypeScript SDKs
sent four frames a second. After each step the driver compared frames, memberships and room states, and tried the joins that must fail.

| Case | Result |
| --- | --- |
| One process at a time | No frame was missed, and no membership changed. A server was ready after 0.1 to 0.4 s, and the last node after 3.4 s |
| A mirror is down | `status`, `doctor` and the log name it and `accept-loss`. The start ends with that command, or when the mirror returns. Nodes wait for no mirror, since their upgrade is a failover |
| All at once, with one server down | Three of four wait for it, one although it is only its third mirror: its other two have not recovered either. Frames were missed for those 9 s |
| Rollback by backup, of a server and of nodes | Release 0.3 replayed the later bans and suspensions, and released its third mirror. A second upgrade kept them |
| A server of each release is added, and wiped | It enters rooms of both versions, passes no lock, and is restored by mirrors of the other release |
| Peers of 0.1 and 0.2 | The start exits, and the old release serves the database again. One that was down is refused by name when it returns |
| Each release's CLI against the other's servers | `quarantine` against 0.3 said only "404 Not Found", and now names the cause |
| The new pages on servers of 0.3 | 30 of 31 tests pass. The federation view cannot move to another node, since that release names none |

**Wrong guesses.** Two mixed scenario runs failed, both by faults of the benchmark. Two joins took 17 s, because the adapter of the old SDK dropped the fallback URLs. A receipt counted as wrongly unmirrored, because the checker
gave a server of 0.3 a third mirror. With both fixed, those seeds pass.

The manual lacked three steps: what to do if a mirror or a peer is down, and how to roll back nodes.
