# A late replay lost the request for a compaction

**Found by** a model tester, as a lead. It was reproduced in a unit test, and not on real processes.

**Cause.** A replay of deleted events sets a flag, and a running compaction cleared that flag at its end although it had not read them. They then stayed in the log and on the mirrors.

**Fix.** A compaction replaces the flag's value with a random token when it begins, and records that token when it ends. A request in between overwrites the token.

**Cost.** After a rollback to the previous release, that release compacts once more.

**Test.** `TestRequestDuringALogCompactionStartsAnother`.
