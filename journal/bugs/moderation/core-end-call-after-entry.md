# `EndCall` just after an entry ended only some memberships

**Found by** a model tester, on six real servers without a fault. `JoinRoom` followed at once by `EndCall` left a member of a third server in the call.

**Cause.** A removal names the entries that the server has. A bootstrap ends with the control graph, and call entries follow from their origins.

**Fix.** After a bootstrap or a load, removals and reads wait until each participant has renewed the room. For one that is unreachable, they wait until its entries have been fetched from the others. Bans and joins do not wait for entries.

**Cost.** Those requests take up to 2 s longer then if a participant is down. The wait ends after 8 s in any case, since a server that names events and withholds them must not be able to block moderation.

**Test.** `TestEndCallJustAfterAnEntryEndsEveryMembership` in `internal/core`.
