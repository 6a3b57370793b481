# An upgrade made an earlier removal of a device refuse its rejoin

**Found by** a model tester, as a regression of [the rejoin invariant](rejoin-invariant.md).

**How it showed.** A moderator on an upgraded server removed a device whose home server ran release 0.2. The user joined again by hand, the lease fired, and the home server was upgraded. The rejoin was refused as `REMOVED_FROM_CALL`.

**Cause.** An `Expiry` of release 0.2 has no baseline, so every removal of that device counted as later.

**Tried and undone (b210185).** The parents of the membership's leave served as the baseline, if each removal was dated before the user's decision to join. No index has that leave, so each such
rejoin scanned its server's call events on the event loop. A model tester found that with 79,280 events, 8 of 100 devices rejoined within 60 s, and a request in another room took 5.4 s.
By the code, a lagging clock or a reload could also admit a removed device. A join by hand is the lesser harm.

**Test.** The expected failure `upgrade-revives-a-device-removal`. `TestExpiryOfVersion02IsOrderedAgainstDeviceRemovals` keeps the refusals.
