# One future-dated stay hid the later ones from a restored server

**Found by** a model tester, on real processes. It is a regression of [an unreleased fix](banned-server-fetches-later-stays.md).

**How it showed.** A server recorded one stay while its clock was 24 h ahead, and five after its correction. Another server left the room, restored a backup, and exported none of the five (D3).

**Cause.** A stream for a former server ended at its first event dated after the exit, but dates are not monotonic in a stream.

**Fix.** Such an event is served if a readable join follows it in the stream, and its control parents precede the exit. A leave is no evidence, because an erasure can backdate it.

**Cost.** A former server's fetch reads up to two more pages, which are charged to its quota.

**Not covered.** Future-dated events that no such join follows [within one page](clocks-bound-a-former-servers-reads.md). The bound limits the time of the core's turn.

**Test.** `TestRestoredFormerServerFetchesTheStaysAfterAFutureDatedOne`.
