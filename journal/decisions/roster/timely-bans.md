# Timely bans

The eighth [security review](../checking/security-review.md) left two ways in which a malicious server could delay a ban.

## A local ban during a resolution

A request waited for the room's suspended task, because choosing its parents and attaching it both need the graph.

| Option | Outcome |
| --- | --- |
| Exclude the target locally, and sign later | Rejected unbuilt. Peers learn nothing, and there is nothing durable to acknowledge |
| Cancel the task | Rejected unbuilt. A cancelled task leaves the graph unusable, and the ban's own parents can need 128 resolutions |
| Name the heads of the last resolution | Rejected unbuilt. It is exact, but one server can exceed the 64 parents |
| Name one head that has the same power levels and sender's join | Chosen. The state at one parent is stored, so every server accepts the event |

The event applies as a waiting ban. The running task attaches it before it ends, so reads and other requests follow it
without a rule of their own.

With a fork of 1,000 events and a clock that advances 10 ms at each reading, a ban took 2.1 s of virtual time behind a peer's
event, and 2.0 s with 65 heads. Both now take less than one tick of 100 ms.

A single parent makes the event concurrent with whatever that head lacks. Each of these cases fails a test without its guard:

- A kick after a waiting ban is an unban.
- A moderator whose demotion, leave or ban is acknowledged but not attached could still ban.
- A kick loses to a concurrent join, and a ban can lose to a concurrent kick.
- A second removal replaces a waiting first one, and has to repeat its devices.
- Events that each name the head exceed the 64 heads of an origin, and a kick among them was not resolved. They form a chain.

A wrong guess was that only an attacker leaves no suitable head. The first test had a join concurrent with a change of the power
levels, and the kick of that user waited. Any later event merges the two, and a ban of that user does not wait.

## A ban that a receiver cannot apply

| Option | Outcome |
| --- | --- |
| Page the exclusions, so that a ban needs no body in memory | Rejected unbuilt. It covers neither a refused ban nor one that is being fetched |
| Withhold for the affected members only | Rejected unbuilt. The target of a ban that is not stored is unknown, and a confirmation covers a whole origin |
| Withhold for any origin's unapplied event | As a mutation, one unauthorised ban of any server muted the room |
| Withhold only until a review has rejected the event | Rejected unbuilt. The promotion or the invite can arrive after that review |
| Withhold while a moderator's server has an unapplied or missing event | Built in 0e70aa6, since such a server can end the call anyway. [Replaced](#retaining-instead-of-withholding) |

A kicked moderator counts, because a new invite may be among the waiting events. A banned one does not.

Confirmations are dated 14 s back rather than frozen. After a load there is no earlier value to freeze, and a device keeps the
greater of two values anyway. The confirmation inside a removal is limited too: the delta that ends the withholding would otherwise
make the banned member's key valid for another 9 s.

A slow review would have let any server prolong the withholding after each promotion. The result of the last review is therefore
kept, and each moderation event is checked against it on arrival. Only an event that arrives before its authority needs a review.

On the ordinary path, a seal reads one pointer and one flag for each origin of a changed room. That cost was not measured.

## Retaining instead of withholding

The tenth review reproduced three ways in which that rule muted a server's senders, although no member of the call was banned:

- The creator's server keeps renewing while ordinary joins of its users are slow to fetch.
- It dies after pushing a ban whose sender's promotion has not arrived. The mute had no end: it was still there after a minute.
- The server of a kicked moderator sends an unauthorised ban with an unknown parent.

The first two need no malicious server, and P5 has no exception for them.

| Option | Outcome |
| --- | --- |
| Withhold only while the moderator's server is connected, and its moderator is joined | Rejected unbuilt. The slow fetch and the accomplice account remain |
| Withhold only after an authorised ban has been seen | Rejected unbuilt. A server that has seen one can as well apply it |
| Apply an authorised ban whether or not it is stored or cached | Chosen. It mutes nobody, and has the 6 s margin of any applied ban instead of 1 s |

The bound is 1 MiB for each origin in each room, which is less than the 40,000 entries that an origin may already have there.
Unauthorised events are not retained, except during a load, which has no state to check them against.

The price is that a ban which the receiver cannot authorise yet fails open again. Such a ban looks the same as an invented one, so
any rule that fails closed on it lets a server mute the room. Also, a retained ban that is never stored is forgotten in a restart.

## Storing instead of retaining in memory

The eleventh review reproduced both prices, and the bound: of 3,259 authorised bans after a gap, 1,631 applied.

| Option | Outcome |
| --- | --- |
| Exempt every event of a moderation kind from the budgets | Rejected unbuilt. Any server could fill memory with unauthorised ones |
| Keep the retained set without a bound | Rejected unbuilt. A quota is 128 MiB of bodies, and a restart still forgets them |
| Store an authorised event out of order, like an awaited parent | Chosen. The store already has such rows, and the event attaches as soon as its parents are there, so an unban ends it |
| Count a promoted user as invited | Rejected unbuilt. It grants what the auth rules refuse |
| Push the whole auth chain with a ban | Rejected unbuilt. Members decide its length |
| Push up to eight power levels and one invite | Chosen. They are ordinary events of a push, which an earlier release ignores or applies |

A retained event beyond the cache budget has no body in memory. With 16,384 waiting bans of 255-byte user IDs and distinct missing
parents, each took 798 bytes, and 350 once the maps had hashed keys. A review took 19 µs for each. These are single runs on a shared
machine with an in-memory file system, and the threat model scales them to a quota. The bound for one origin in one room rose from
1 MiB of events to 44 MiB of heap.

Two mistakes were caught by tests. The first push listed its events by ID, so the ban was late in 13 of 20 runs. Also, any member
could have repeated a moderator's invite to get events retained; only the first counts now.

## Proofs instead of a pending state

The twelfth review left four findings with one cause. A room had one overlay of all waiting events, so whether a ban applied depended
on which events had fitted a push or a buffer, on their order, and on the age of the last review. The
[threat model](../../../docs/threat-model.md#delays-of-a-ban) has the invariant that replaces it.

| Option | Outcome |
| --- | --- |
| Events name their auth events | Rejected unbuilt, although the review proposed it. Stored events name none and must stay valid, so a malicious promoter would omit them and delay an honest moderator's ban |
| A ban lists or carries its whole auth chain | Rejected unbuilt. The size of an event or a message becomes the threshold, and each ban repeats what the receiver has |
| A separate stream of each origin's bans and their authority | Rejected unbuilt. Copying another server's chain uses up the honest origin's quota |
| An exclusion is a lease that its origin renews | Rejected unbuilt. A moderator's server could renew it on one server only, and relayed leases would renew each other |
| The banning server removes by a message that is checked against the resolved state | It is the case of an empty proof, and fails for a new moderator |
| One table of auth events that any peer may fill | Rejected unbuilt. A peer could route an honest ban through its own moderator, and end it by a demotion |
| The receiver fetches the auth events that the origin names, into a set for that origin | Chosen. The names are outside the signed event, so they work for old events and need only the banning server to be honest |

This deleted the pending state and its ordering rules, the assumed join, retained events and invites, the eight pushed power levels, the
buffer of a load, the events after a gap in answers, the cache's reserve for moderation, and its credit during a rebuild. The code is
longer nevertheless, since it has a fetch and a relay of its own.

| Finding | Before | After |
| --- | --- | --- |
| A chain of 2, 12 or 300 moderators, each invited and promoted by the last | The ban did not apply | It applies within 1 s of virtual time, and after a restart |
| 5,000 bans during a load | The first 3,244 applied | All apply |
| 4 MiB of removals after gaps, and then a ban | An absent server lacked the ban after 10 s | It has the ban |
| A demoted moderator bans under its own waiting power levels | The target lost its membership | No effect |

A replay takes 21 µs for each event, in three runs at a load average of 34. Three alternating runs at a load average of 60 showed no change
on the ordinary path: a room join took 5.0 to 5.4 µs before and 5.0 to 5.3 µs after. A start with 10,000 rooms took 0.7 to 1.3 s
before and 1.1 to 1.3 s after, and 0.9 MiB more. Keep-alives and keys run no new code.

The price is that a proof arrives from the ban backwards, so the receiver holds it before it can check it. A limit for servers
that never joined would be one more threshold, since the join can be in the proof. Unchecked events therefore go to the page file, which
no restart has to read, and only authorised ones to the store. That bound was for each room, so the
[fourteenth review](../checking/security-review.md#fourteenth-round) added one over all rooms.

Mistakes on the way:

- The first version copied stored events into the set. `TestAwaitedEventsStayWithinTheMemoryBound` showed 74 MiB against its limit of 72.
- A second local removal no longer repeated the devices of a waiting first one, which an existing test caught.
- A background load handed its graph to the exclusions without the mutex. The race detector found it.
- Each page started a review of up to 100 ms, charged to its sender. A mass ban would have throttled the honest origin's lane.
- Relayed pages were on the events lane, where another server's bans could delay the relay's own. The history lane drops messages, so they
  needed a timeout.
- A relayed proof was final. After a demotion, the relay could apply the ban by another proof that its peer never got. A receiver now
  requests a relayed event again for as long as it disagrees.

A ban's proof omits the target's membership, because the target decides how long that chain is.

## Cost of a review

Replaying a proof of 10,000 events took 0.45 to 0.50 s in three runs on a shared 32-core Intel Xeon
(`go test -run '^$' -bench Review ./internal/graph`).
