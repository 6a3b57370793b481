# A floor, admission or link stays ended

**Problem.** Each was judged by the present state, so a [promotion](../../bugs/moderation/promotion-returns-a-floor-and-a-link.md) or a [setting](../../bugs/moderation/reversed-setting-returns-an-admission.md) returned it.
Its lifetime depended on [wall](../../bugs/moderation/wall-clock-decides-links-and-admissions.md) [clocks](../../bugs/moderation/servers-disagree-on-a-timed-floor.md).

**Decision.** A right has the control parents of its issue, and `room.Endings` looks for an ending event that does not precede them.

| Right | Ending events | A revoked one |
| --- | --- | --- |
| Floor, lifting of a silence | The sender's demotion or ban | Counts, unless it is backdated |
| Link | The creator's demotion or exit | Counts if the link's server has applied it |
| Admission | A removal, a closing, `guest_rule refused`, the server user's exit, and behind a lock the admitter's demotion or exit | Counts if the user's server has applied it |

Links and decisions expire by the elapsed clock. The server that signed a floor revokes it when it ends, with the next stamp, which servers of release 0.4 obey too.

| Option | Result |
| --- | --- |
| Write revocations at the demotion | It misses a cut-off server's floors, and every other server's links. |
| Let revoked events end links and admissions | In a prototype, a demoted moderator on a cut-off server ejected the guests and ended the links. |
| End every floor after an unmeasured downtime | It failed `TestOutageNeitherExtendsNorShortensATimedFloor`. |
| Suspend floors until a peer measures the downtime | The reviewed design. After an outage of all servers no peer can, and by reasoning a server that reboots in a cut disagrees with the others until the floor ends. |

**What no design avoids.** If all servers were down together, only a wall clock can tell a second from a day. Then the server that owns the right reads its own, and the others follow it.
A fast clock there ends a floor on all servers. One that was visibly set back ends a timed floor too. Another server uses its own estimate only while it does not hear the signer.

**Results.** The costs are with [binding removals](binding-removals.md). Before the change, `TestEndingSchedules` failed 20 of 20 seeds, and afterwards it passed 1,000 new ones.

## What remains

- An admission worked again if the event that ended it was revoked later, since storing each end would take a write for every guest. The server now [stores the event instead](../../bugs/moderation/revoked-ending-returns-an-admission.md).
- Stamps order concurrent floors and silences, so wall clocks decide which of two such requests wins. All servers agree on the winner. [A later restriction now wins regardless](../../bugs/moderation/earlier-floor-outlasts-a-silence.md).
- After an unmeasured downtime, a fast wall clock suspends an admission until it is corrected, and another server's floor until that server is heard.
