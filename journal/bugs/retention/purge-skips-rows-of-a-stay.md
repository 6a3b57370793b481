# A purge left deleted join times in the tables of a large store

**Found by** a model tester, on a real server with over 100,000 stays.

**How it showed.** After `user erase` had confirmed, a table still had the erased stay's `last_join` row (D5).

**Cause.** The purge compacted only the prefixes of events and logs. In a small store, every table overlaps one of them.

**Fix.** It also compacts expiries, join records, local tombstones, arrival times and staged records.

**Cost.** Five more compactions of small rows in each purge.

**Test.** `TestPurgeRewritesTheTablesOfEveryRowOfAStay`.
