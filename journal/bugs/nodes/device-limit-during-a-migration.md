# A user exceeded `max_devices_per_user` while the user index was built

**Found by** a model that [read the code](../../decisions/failures/remaining-answers.md). It is K38.

**Symptom.** In the first run after an upgrade, the limit did not count a user's devices in the rooms that a start or a new leader had yet to adopt or to load.

**Cause.** Those rooms are found by the store's user index, which that run builds in the background.

**Fix.** While the index is incomplete, the first join lists the users of all such rooms once, from their preloaded entries or from the store.

**Cost.** That join holds the event loop for one pass over those entries. It happens only after an upgrade from a store without the index, and was not timed.

**Test.** `TestDeviceLimitCountsALoadingRoomWhileTheUserIndexIsBuilt`.
