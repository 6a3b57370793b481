# An arrival kept the time of a clock that had been corrected

**Found by** a model acting as tester, on real servers. It was a regression of [the check at arrival](unconfirmed-dates-checked-at-arrival.md).

**How it showed.** A server without peers first started 80 days ahead. Its clock was corrected, stays followed, and it then got peers. Under a period of 90 days, those stays were still exported on day 165.

**Cause.** The counted time was still ahead, and dated the arrivals. Without peers those dates were final, so the mirrors corrected only the counted time.

**Fix.** An arrival's time is provisional until a mirror has answered, also without peers.

**Cost.** A second small row for each such arrival. When the first mirror answers, the latest of them counts from then, so their stays can last up to one more period.

**Test.** `TestFirstPeerCorrectsAnArrivalThatAFastCountHasDated`.
