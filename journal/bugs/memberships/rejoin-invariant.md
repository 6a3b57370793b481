# One invariant for automatic rejoins

Rejoins were ordered against removals by a digest, a count, lists of undone events, traces of reused markers and dates. Each had been added for one case, and most had caused another bug.

**Invariant.** A *series* is a membership that the user requested, and its automatic rejoins. Its *baseline* is the control events that its server had while that first membership was live.
A rejoin is refused or ended exactly if a removal names a membership of the series, or an unrevoked end of the call, removal of its device or exit of its user is outside the baseline.

**Mechanism.** The baseline is a list of event IDs, with their ancestors. It has the heads at the first join and at the end of that membership. It also has the last 8 decisions before the join, because the heads can be lost with every copy.
The device gets this record before its first snapshot, and returns it in each `Join`. The last prefix of a removal names its target. One function, `findDecisionSince`, serves the admission and each later check.

**Removed.** The candidate digests, the undone removals, the trace of reused markers, and the separate records of a replaced first join. The digest and the count remain for records of release 0.2, and the dates for SDKs that return no context.

**Cost.** 34 bytes for each head and decision, in the first join's record and once to the device, and again in each resume. 8 bytes in a removal. While a heal may return events of the baseline, a decision that names no membership of the series waits up to 8 s.
If the server has lost all 8 decisions and has an older one, the rejoin fails as `UNAVAILABLE` until a peer returns them. If a disk loss takes the `Expiry`, a concurrent decision that had spared the first membership forbids the rejoin.

**Test.** `TestRandomSchedulesKeepTheRejoinInvariant`, with `-rejoin-seeds`. It found these faults in first versions of the fix:

- A heal that delivered an earlier kick ahead of the lost room join ended the rejoin for good. That removal is now judged by the baseline too, and its `Expiry` is also stored under the membership's ID.
- A membership that had not resumed after a start added later decisions to the baseline, although the disk may have lost its leave. It now adds only the heads that were on that disk.
- An earlier kick ended the rejoin for good if the room join that followed it had no copy left. The device now rejoins once more, which joins the room.
- The parents of a leave that a peer returned added later decisions to the baseline. The device's context now takes precedence over them.

## What needs a clock

Server A is cut off from B throughout. On A, a moderator decides D. On B, the user joins, the lease fires, and later the device rejoins. In run 1, D precedes the join. In run 2, it falls between the expiry and the rejoin.
No message crosses the cut, so A, B and the device each have the same inputs in the same order in both runs, and differ only in what their clocks read. Without those readings B answers the same in both. Run 2 forbids the rejoin, so run 1 loses it.

- An end of the call: D is that end. In the test A also restarts, which leaves only D's wall time. A clock that lagged at D and was corrected while A was down gives run 2 the bytes of run 1.
- A reversed kick: D is the kick and the invite. The user's leave and join on B have the same parents in both runs.

A could state D's age on its monotonic clock at the heal. That was rejected, and not built:

- It makes access depend on B's clock counting every second of the cut. In run 2, let the join be at 0 s, D at 30 s and the heal at 100 s, and let B's machine be frozen with its clock from 50 to 90 s.
  B reads 60 s at the heal, subtracts D's age of 70 s, dates D before the join, and keeps the removed device. The baseline admits no removed device under any clock.
- Dating both from the last message before the cut has the same fault if A's clock stops. Requiring both dates still fails if both stop, as on one host.
- It decides nothing after a restart or failover of either server, as in the first test, or if a third server delivers D first.

A reversed kick now also forbids a rejoin if it arrives between the expiry and that rejoin. Before, run 2 was admitted in that order.
