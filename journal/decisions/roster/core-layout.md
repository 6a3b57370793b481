# The loaded rooms are a package of their own

**Problem.** In release 0.3, `core.Engine` had 221 methods in 36 files. It had been split once before, at 258 ([event loop](event-loop.md)), and had
grown back: every function that needed the time, the open batch or the store became one more method, and could then reach all other state.

**Decision.** `core/loopstate` has the time, the open batch and the error that stops the loop. `core/rooms` has `Table` (loads, unloads, readiness),
`Room` (events, joins, migration) and `Backlog` (fetch markers), and knows no link, edge or queue of the loop. `core` keeps the loop, the finalisation of a
batch and the routing. `requests`, `account` and `resync` use these types directly, so three interfaces and most of a fourth are gone.
The order of the loop's steps is unchanged, and so is availability. `test/layout` fails when a type passes 80 methods or an interface 15.

| | Release 0.3 | Before this change | After it |
| --- | --- | --- | --- |
| Methods of `Engine` | 221 | 195 | 74 |
| Methods of `rooms.Room`, `Table` and `Backlog` | | | 70, 53, 29 |
| Lines of package `core` | 5,462 | 4,760 | 2,046 |
| Lines of `core/rooms` | | | 2,627 |
| Lines of `core` with its subpackages | 16,668 | 16,359 | 16,243 |

The line counts omit tests, and the last column includes a few fixes of the same hour.

**Options that lost.**

- *One type for a room.* It would have had 99 methods, so the backlog became its own type.
- *Embedding `Table` in `Engine`.* Callers would be shorter, but methods that need the loop would join an API that is safe for concurrent use.
- *Sixty methods for `Engine`.* The rest are the exported API, the loop and the steps of the finalisation. Wrapper types for them would lower only the count.

**A wrong guess.** I expected 1,200 removable lines in `core`, `room`, `graph` and `roster`, and found about 150. The move itself saved none: the imports and
options of two packages cost what the forwarding methods had. `deadcode` found no unreachable function, and a search by types found about ten unused methods and
fields. In the 6% of statements that the core's tests do not reach, I found one branch that the product cannot reach either: fetch markers from a replay after the recovery.
The rest of the saving was duplicated types: the recovery's inputs and timeline, and a second type for an event's source.

**What stays on purpose.**

- `Options.KeepsVersion2` is set only by tests. They have no other way to make an engine write the rooms that release 0.3 stores.
- `graph.Stats` and `inbound.Quota.GetRemainingWork` are read only by the core's tests, which check bounds on memory and work with them.
- The remaining branches for release 0.2 decode stored access rules, expiries and read limits.
