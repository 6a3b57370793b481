# A silence ended without the level to end it

**Found by** a model acting as tester, on real processes.

**How it showed.** A deputy was heard again when its silencer was demoted to its level. A silenced deputy lifted its own silence while it had the floor, and on a cut-off server gave itself the floor.

**Cause.** Roles compared only the present levels. The request tested the role, which a floor hides, and no other server checked the rank of a lifting or a floor.

**Fix.** A silence binds by its sender's level now or at its control parents. Every server requires a lifting or a floor to outrank the user, and the request tests the silence itself. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** A former moderator's malicious server can silence moderators below its former level, until one above them lifts that.

**Tests.** `TestSilenceOutlastsItsSendersDemotion`, `TestSilencedModeratorCannotEndItsSilence`.
