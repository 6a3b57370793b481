# One grant used up a room's stamps

**Found by** a model acting as reviewer, by reading. A unit test confirmed it.

**How it showed.** A present or former moderator's malicious server signed a grant with the greatest stamp. Every later grant had that stamp, so event IDs ordered them, and a revocation lost half of the time (P9).

**Cause.** The clock followed every authorised grant, and stamps have a greatest value.

**Fix.** A grant counts only once a limit has reached its stamp. The limit is the wall time plus 2^53 + 2^40 µs, so it binds only after such an attack, and then leaves a million new stamps each second.
Any fixed limit fails, since the attacker signs just below it. Lists of overridden grants were rejected: by reasoning, they make two concurrent floors both lose, and servers of release 0.4 ignore them.

**Cost.** During an attack, a server applies grants late by as much as its wall clock is behind the signer's. A server of release 0.4 still follows the greatest stamp, and this release then ignores its grants.

**Tests.** `TestRevocationWinsAfterTheGreatestStamp`, `TestRevocationOfAFloorAtTheLimitAppliesOnEveryServer`, `TestGrantBeyondTheLimitOfTheStampsWaitsAndCanBeRevoked`.
