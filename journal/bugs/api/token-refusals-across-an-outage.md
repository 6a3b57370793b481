# Two token refusals 20 s apart ended a call

**Found by** a model tester, as a lead.

**Symptom.** One refused token, an outage or a suspend of 20 s, and a second refusal ended the call, although the next token would have been valid.

**Cause.** Both SDKs measured the time since the first refusal, and not the time during which the server refused.

**Fix.** They add up the gaps between refusals, and count at most 5 s for each.

**Cost.** A call whose token function takes more than 5 s ends later than after 20 s.

**Tests.** `TestOutageBetweenTwoTokenRefusalsEndsNoCall` in `client`, and `web/test/unit/refusals.test.ts`.
