# A silence that overtook a revoked promotion never applied

**Found by** a model acting as tester, on real processes.

**How it showed.** One server showed a resident as a speaker, and the others as silenced, for good.

**Cause.** Waiting grants were authorised only after a change of the resolved state. A promotion that arrives revoked changes none.

**Fix.** They are authorised at each attachment. See the [design](../../decisions/roster/durable-restrictions.md).

**Cost.** A scan of the unauthorised grants, normally none.

**Tests.** `TestSilenceThatOvertakesARevokedPromotionApplies`.
