Superseded by [unconfirmed dates](../../decisions/roster/unconfirmed-dates.md).

# An arrival kept the time of a clock that had been corrected

**Found by** a model acting as tester, on real servers. It was a regression of [the check at arrival](unconfirmed-dates-checked-at-arrival.md).

**How it showed.** A server without peers first started 80 days ahead. Its clock was corrected, stays followed, and it then got peers. Under a period of 90 days, those stays were still exported on day 165.

**Cause.** The counted time was still ahead, and dated the arrivals. Without peers those dates were final, so the mirrors corrected only the counted time.

**Fix.** An arrival's time is provisional until a mirror has answered, also without peers. A time from a run without peers is then only moved back, until the latest is the present.

**Cost.** A second small row for each such arrival. A part of the error remains if the peers come long after the stays, as after any clock that was ahead.

**Failed attempt.** The first fix also moved those times forward. A model acting as tester showed that one backdated stay then kept the later ones of its run for a period from the first mirror's answer.

**Tests.** `TestFirstPeerCorrectsAnArrivalThatAFastCountHasDated` and `TestFirstPeerPostponesNoArrival`.
