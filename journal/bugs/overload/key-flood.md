# A member within the key rate limit muted another sender

**Found by** a model tester, on real servers.

**How it showed.** A member sent 1,900 bundles a second for one recipient, whose downlink had 500 kbit/s. Her confirmations waited behind those keys, and she was muted after 28 s (P5).

**Cause.** The limit was for a membership's total, all of which could go to one recipient.

**Fix.** The recipient's edge limits each pair to 10 keys a second, after a burst of 200 (`edge/pair_rate.go`). It keeps a pair's limiter only while the sender exceeds that rate
with its bundles, and the recipient gets more keys than one rotation in 4 s explains. A dropped key is reported as unconfirmed.

**Rejected.** A limiter for every pair takes quadratic memory. Dropping only repeats of a key index is evaded by counting up.

**Cost.** A client that sends one recipient over 10 keys a second for long loses some, which that recipient requests again. Each further device of the flooding account adds its own allowance.

**Tests.** `TestFloodOfOneSenderIsBoundedAtItsRecipientAndCostsOthersNoKey`. `TestSenderReachesEveryJoinerOfAWave` guards honest senders. The test of an overflowing
outbox now spreads the same keys over 400 senders.
