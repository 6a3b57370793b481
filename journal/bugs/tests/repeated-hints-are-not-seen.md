# The driver saw only the first of several equal retry hints

**Found by** a model acting as tester: 4 of about 140 seeds of `TestSlowMachineSchedules` had `shed_join_late`, all with a storm of over 20 s.

**Cause.** The driver read hints from `WatchState`, for which an error with the same text is no change. The checker ends an overload 10 s after the last hint, while the server went on shedding.

**Fix.** While a device is joining, the driver also reads its state each second, and records each new answer once.

**Cost.** A repeated hint is dated up to 1 s late, which prolongs the overload by as much.

**Test.** `TestShedJoinsOfALongStormAreNotLate`.
