# Changing `guest_rule` to `knock` ejected the guests in the call

**Found by** a model acting as tester.

**How it showed.** Every guest who had entered under `direct` was removed, without a warning.

**Cause.** Entries carried `is_automatic`, which every server accepts only under `direct`.

**Fix.** Entries omit it. The home server applies it to guests who have not entered yet, so a token from before the change does not skip the waiting room.

**Cost.** A guest who enters on a server that is cut off from the change stays. Servers of release 0.4 still remove their own.

**Test.** `TestKnockRuleKeepsTheGuestsWhoHaveEntered`. `TestEveryServerAppliesTheGuestRule` expected the removal, and now expects the stay. So do the town hall schedules, for a guest whose first entry the rule permitted, [until a request ends its admission](../tests/direct-entry-excuses-later-joins.md).
