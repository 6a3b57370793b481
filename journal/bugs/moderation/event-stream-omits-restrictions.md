# `WatchEvents` omitted guests' bans and silences

**Found by** a model acting as tester, on real processes.

**How it showed.** A backend's audit log had neither.

**Cause.** No grant was indexed.

**Fix.** A guest's ban is a control event. A silence or a lifting is indexed when it is authorised. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** One index entry each.

**Tests.** `TestEventStreamHasEachBanAndSilence`.
