# A joiner waited for a minute after an overload (K28)

**Found by** the developers, in [runs under a CPU quota](../../decisions/failures/cpu-reserve.md).

**How it showed.** In the simulation, the last of 200 joiners of one call was in it 72 s after an overload had ended. The server had spare capacity for most of that time.

**Cause.** Only a dial could show that the overload was over, and [more dials cost packets](../keys/late-keys-and-joiners.md) that the running calls need.

**Fix.** After the overload notice, the server keeps the socket until its client closes it, for at most 60 s. It writes one byte to it when no other work waits for the budget. The Go SDK then dials at once.
The last of those joiners is now in after 33 s, at a constant rate of admissions. A server or an SDK of release 0.2 closes the socket, which leaves the backoff as it was.

**Cost.** One packet for each signal. A descriptor and two goroutines for each waiting joiner, which the server may evict.

**Open.** A script cannot read a refused socket, and a proxy that ends TLS closes it. [Those joiners](../../../test/known-issues/joiner-backoff-after-an-overload) still wait.

**Test.** `TestJoinersGetInPromptlyAfterALongOverload`, with calls of two. Its original workload of one call is still [expected to fail](../../../test/known-issues/joiners-of-one-call-redial-late). The fix was not run on real processes.
