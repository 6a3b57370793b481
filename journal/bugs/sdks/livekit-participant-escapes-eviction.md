# A banned member could stay connected to LiveKit

**Found by** a model acting as tester, with 24 concurrent dials. It inferred the other two cases from the source.

**How it showed.** LiveKit's list lacked the surviving connection, which stayed for 59 s after the ban. The same race can leave a participant that no API request reaches.
Above 500 questions a second, the gateway also admitted an ended membership that LiveKit still listed.

**Cause.** The gateway relied on LiveKit's list and API alone, and took its own rate limit for an outage of the server.

**Fix.** It also compares its own connections with the roster, and displaces a participant that the API fails to remove or demote. A rate-limited request waits for its turn, or gets 503 after 5 s.

**Cost.** During such a flood, a member whose entry is hidden may have to retry its resume.

**Tests.** `livekit/test/unreachable_participant_test.go`.
