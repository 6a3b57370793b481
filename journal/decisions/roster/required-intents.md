# Required intents

The sixteenth [security review](../checking/security-review.md#still-open) left two findings with one cause: the auth rules accepted a change that its
intent did not state. A moderator could demote itself without an intent, and a ban of it then waited on every server that could not attach
the demotion. An unban without an intent acted as a kick.

**Invariant.** In room version 2, an accepted event's intent is the whole change that it makes at its parents.

| Option | Outcome |
| --- | --- |
| Require intents in every room | As a mutation, a database of `5e4fcea` opened with another state. That build's kicks have no intent |
| A room version in the create event | Chosen. Older rooms cost two conditions in `room/intent.go`. The link protocol became version 4, because an older server refuses the new create event |
| An intent for each default and required level | Rejected unbuilt. A proof would need further roles for `users_default` and for the two levels that an unban reads, in another format of stored links. No API request changes those levels |
| Every intent implies that those levels stay as they are | Chosen. Making them configurable needs another room version |
| Also check intents in state resolution | As a mutation, a moderator's backdated power levels dropped its own later demotion by the creator. `TestStateResolutionIgnoresIntents` has the case |
| A leave without an intent is a kick, and is rejected if its target is banned | Rejected unbuilt. Until it is attached, it would still remove a target who has rejoined |
| A kick states `KICK` | Chosen |
| Ignore an unattached leave without an intent in version 1 too | Rejected unbuilt. A stored waiting kick would end at the upgrade, and its target would get keys again |

## What the rule broke

A local kick during a resolution extends a chain of local exclusions. If an earlier ban of its target in that chain had stopped applying,
the kick was acknowledged, and then rejected because the target was banned at its parent. Version 1 had accepted it as an unban. Such a
kick now waits. `TestKickDoesNotExtendAChainThatBansItsTarget` failed before.

With more than 64 heads, new power levels need parents that resolve to the current levels, where any parents that permitted the sender
used to do. A request that finds none fails as `UNAVAILABLE`; a ban has no such condition. That did not happen in 3,000 random graphs of both
versions, of which only the widest exceed 64 heads. No graph was constructed for it.

## What it does not cover

A resolution can still change a level that no intent names. A moderator that was promoted from 50 to 60 signed unchanged power levels
at the parents of that promotion, and they won. A ban that needs the lower level waits on a server that has attached only the promotion.
Rejecting power levels that change nothing would not help, since a valid change of any other user wins in the same way. This is the
threat model's first inherent limit, and one state key for each user's level would end it.

## Measurements

| Authorising power levels | Version 1 | Version 2 |
| --- | --- | --- |
| 7 users | 6.5 to 10 µs | 8.9 to 18 µs |
| 500 users, the limit | 0.39 to 0.46 ms | 0.51 to 0.62 ms |

Each range covers three alternating runs at the lowest priority and a load average of about 150. Keep-alives and keys run no new code.

- `TestEveryAcceptedExclusionHasAProof` draws histories without forks, with wrong intents among the attempts, and replays each exclusion's
  proof on every prefix. It passed 3,000 histories. Without the check of power levels it failed after 12.
- The two engine tests of the findings fail if the server creates rooms of version 1.
- `TestRoomOfVersion1KeepsItsStateAndStaysUsable` opens a backup that `5e4fcea` wrote, and compares it with that build's `GetRoom`.
- Simulation seeds 710,001 to 710,300 passed.

Four engine tests had changed several levels in one event, and now use one event for each change. `TestAuthRules` runs in a room of
version 1, where required levels can change. The graph's property tests draw both versions.
