# A peer's erasure requests were kept without a bound

**Found by** a model that reviewed the code.

**How it showed.** All 250,000 requests for random hashes were kept in memory, in the store and in the mirrored log, also across restarts.

**Cause.** Only a request's format was checked. Erasures are permanent, because another server may send the erased events again.

**Fix.** A server keeps the erasures of 100,000 users for each other server, including those that wait for the end of a replay. It logs the first refusal, and confirms no refused erasure, so the requesting operator sees `NOT CONFIRMED`. A known user's erasure can still be extended, and stored ones stay.

**Rejected.** Evicting old erasures: an erased stay could then return.

**Test.** `TestErasuresOfOnePeerAreBoundedAcrossARestart`.
