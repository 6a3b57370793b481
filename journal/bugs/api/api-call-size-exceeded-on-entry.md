# A server that entered a room admitted joins to a full call

**Found by** a model tester, on two real servers with `max_call_size` 5. The first user of the second server became the sixth member.

**Cause.** A bootstrap ends with the control graph, and the check counted a roster that had no other server's entry yet.

**Fix.** An answer states how many members its sender shows, and the check uses that number until the entries have arrived. Making joins wait for the entries would delay every entry by a link's setup, and by 2 s if a server is down.

**Limit.** A server of the previous release states no number. Joins on different servers within one round trip can still pass the limit together. That is [a known issue](../../../test/known-issues/concurrent-joins-exceed-the-call-size):
an exact limit would need the other servers' consent to each join, which a partition prevents.

**Test.** `TestServerThatEntersARoomRefusesAJoinOfAFullCall` in `internal/core`.
