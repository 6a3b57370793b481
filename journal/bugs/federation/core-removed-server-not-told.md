# A removed server never learnt of its removal from a third server

**Found by** a model tester, on three real servers. A ban of a server's last member reached only a third server before its origin crashed. The banned user stayed in a call of her own.

**Cause.** The third server sent a refusal and stopped. It pushes only its own events, and the removed server did not ask why.

**Fix.** The mechanism of the [idle ban](../moderation/core-idle-ban-not-sent.md) applies whoever signed the event, and also when a resolution drops a join. A participant that is refused by another also asks it once on each link,
which a server of the previous release answers with the control events.

**Cost.** A few summaries for each server that leaves a room.

**Test.** `TestRemovedServerLearnsOfItsRemovalFromAThirdServer` in `internal/core`.
