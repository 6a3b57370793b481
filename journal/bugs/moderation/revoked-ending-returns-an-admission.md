# An admission worked again after the event that ended it was revoked

**Found by** a model, and kept as a known issue with a test.

**How it showed.** A moderator set `guest_rule` to `refused` while the owner demoted that moderator across a cut. The guest was removed, and joined without a knock after the heal (P9).

**Cause.** Only a kept event ended an admission, so that a demoted moderator who is cut off ejects no guests. The guest's server did not remember that it had applied the event.

**Fix.** A server stores the time at which each setting, level or exit of a moderator or server takes effect on it. A revoked event then still ends the admissions that this server had by that time.
One that is revoked on arrival still ends none. Storing the end of each admission was rejected, since that takes a write for every guest.

**Cost.** One row of about 60 bytes for each such event. The rows are not logged: a replay writes them again, unless it attaches the event and its revocation in one step.
A server that catches up can apply an event just before its revocation, and its guests then knock again at their next join.

**Test.** `TestRevokedEndingReturnsNoAdmission`.
