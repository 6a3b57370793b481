# A joiner waited for a minute after an overload (K28)

**Found by** the developers, in [runs under a CPU quota](../../decisions/failures/cpu-reserve.md).

**How it showed.** In the simulation, the last of 200 joiners of one call was in it 72 s after an overload had ended. The server had spare capacity for most of that time.

**Cause.** Only a dial could show that the overload was over, and [more dials cost packets](../keys/late-keys-and-joiners.md) that the running calls need.

**Fix.** After the overload notice, the server keeps the socket until its client closes it, for at most 60 s. It writes one byte to it when no other work waits for the budget. The Go SDK then dials at once.
The last of those joiners is now in after 33 s, at a constant rate of admissions. A server or an SDK of release 0.2 closes the socket, which leaves the backoff as it was.

**Cost.** One packet for each signal. A descriptor and two goroutines for each waiting joiner, which the server may evict.

**Open.** A script cannot read a refused socket, and a proxy that ends TLS closes it. [Those joiners](../../../test/known-issues/joiner-backoff-after-an-overload) still wait.

**A shorter backoff in place of the signal** would pass both open tests and delete the signal. It was tried and not kept. With the 200 joiners of one call, three simulated runs each:

| Longest backoff | In the call when the other dials end | All are in after |
| --- | --- | --- |
| 60 s, with the signal | 100, 100, 104 | 35, 35, 30 s |
| 1 s | 65, 69, 72 | 50, 45, 45 s |

Both admit about 2.7 joiners a second, so the joiners that have not dialed lose no time: the call's own joins are still an overload. Their earlier dials only use packets. For browsers, a dial in every 17 s
is the rate that [took most of a CPU quota](../../decisions/failures/cpu-reserve.md#wrong-guesses).

**Test.** `TestJoinersGetInPromptlyAfterALongOverload`, with calls of two. Its original workload of one call is still [expected to fail](../../../test/known-issues/joiners-of-one-call-redial-late). The fix was not run on real processes.
