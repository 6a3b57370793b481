# Keep-alives pass the requests

**Problem.** In a [storm of rejoins](../../bugs/overload/keep-alives-behind-joins.md), keep-alives were applied 21 s late.

**Invariant.** A keep-alive waits for one task of its edge, however many requests precede it.

**Mechanism.** Each task of a batch but the first takes the keep-alives out of that batch and the waiting one, and applies them. The core keeps one whose session it has yet to open until that `Open`,
so a queued join is judged by its device's latest keep-alive. The goroutine that applies the batches takes them, so none can follow its session's close.

| Option | Result |
| --- | --- |
| Drop the check that refuses a silent device's join | Measured: 30,450 wrongful expiries among 15,400 rejoins. |
| A window of 128 unanswered joins for each edge | Measured in a prototype: all rejoined, and keep-alives waited 1.6 s. It failed when the edge was starved too. |
| Delay a lease until the keep-alives before its deadline are applied | By reasoning: P2 leaves 7 s for that, and the wait was 21 s. Joins would still be refused. |

**Not covered.** A resume on a new connection still waited behind its edge's joins, until the [request window](request-window.md). This mechanism remains for a core that slows down suddenly, and for nodes of release 0.4.
