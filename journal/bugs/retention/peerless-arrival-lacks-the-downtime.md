Superseded by [unconfirmed dates](../../decisions/roster/unconfirmed-dates.md).

# A peerless server's arrival time lacks its downtime

**Found by** a model acting as tester, on real processes.

**Symptom.** A server without peers and with a period of 90 days was down for 80, started with a clock that was years behind, and recorded a stay. After the clock's correction and its first peers, the stay was gone at an age of 17 days.

**Cause.** The counted time lacked the downtime when it dated the arrival. The first mirror's answer moves the counted time forward, but arrivals from a run without peers [only move back](arrival-keeps-a-corrected-clock.md).

**Status.** Open. No fix was tried, for lack of time. The earlier code, which also moved them forward, kept this stay but kept others beyond their period.
A shift by at most the counted time's step at the first answer might work. That step also includes downtimes after the arrival, which must not postpone it.

**Test.** `TestFirstPeerCorrectsAnArrivalThatLacksADowntime`, which is expected to fail.
