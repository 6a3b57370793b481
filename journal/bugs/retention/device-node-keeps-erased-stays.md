# A voter that became a device node kept erased stays

**Found by** a model acting as tester.

**How it showed.** A voter was removed, and restarted with `serves_only_devices`. An erasure was then confirmed while that node had the user's name in its files.

**Cause.** Such a node never opens its database, so nothing purged or reported it.

**Fix.** The start and `config check` refuse a database there, and say how to remove it. Deleting it automatically would destroy a voter's disk after one wrong setting.

**Cost.** A device node of release 0.4 that has a database does not start after the upgrade until its `data_directory` is emptied.

**Test.** `TestDeviceNodeRefusesTheDatabaseOfAFormerVoter`.
