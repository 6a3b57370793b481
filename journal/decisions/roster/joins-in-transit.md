# A removal and a join in transit

**Problem.** A server knows a request's time only between two bounds, which differ by a round trip. It used the upper one, so a removal that followed the request by less than the
`Join`'s delay spared it. All 16 seeds of `TestRandomRemovalsOfJoinsInTransit` showed that, at one-way delays of 50 to 490 ms.

**Invariant.** A first join ends if it was requested before a removal's commit, and stays if it was requested after that removal's receipt.

Within the bounds a server cannot tell a slow uplink from a slow downlink. So one second must be spent somewhere, and both places were built.

| Option | Result |
| --- | --- |
| Hold the removal for 1 s before its commit (the commit "Hold a removal for the dating error of a join in transit") | Right for every observer, but the removed device stays for that second. Each new leader began the hold again, so leaders that lasted under 1 s never ended a call: `TestSeriesOfFailoversWithAnUnreachablePeerStarvesNoCallEnd` failed. |
| **Date the request by its lower bound, and delay the receipt by 1 s** | The removal takes effect as early as before. A removal's date on another server was an upper bound already, with a wait of the receipt, so this is the same rule. |
| That delay in the core | Built first. It tied a receipt to the leader's run, and the core's other callers need no receipt. It is now in the API's handlers. |

The first version still failed 10 of 400 seeds. Another server admitted the join within a link's delay of the commit, so the removal did not name it, and was dated after its admission. Against another server's removal, a join now counts as pending
for 1 s after its admission too. Against its own server's it must not: a late replay dates a lost ban at its restart, and `TestLostBranchSchedules` then lost a member in 4 of 12 seeds. Behind a cut, a removal still ends no membership that was admitted earlier and that it does not name.

`TestLostBranchSchedules`, seed 940000, still loses a member, also when a join is dated by its upper bound. By reasoning from its log, a ban that returns after an unmeasured reboot is dated late, and falls into that join's
delay: an issue [since fixed](../failures/returned-record-dates.md), as [a review](../checking/takeover-review.md) confirmed. The seed passed before the receipts' delay, which moves that ban's date. The other 39 seeds of that run pass.

**Cost.** The receipt of a kick, a removal, an end of the call, an exit from a room and an unban takes 1 s longer, so a program should send many of them concurrently. That of a ban does not.
A program that sees a removal and joins on a new connection within about two round trips, before the receipt exists, is refused once.

**A join right after a ban.** Since a ban's receipt does not wait, a join that followed it was sometimes dated before the ban. It was refused either way, but as an ended membership and not as `FORBIDDEN`, so an application got another type of error: 62 of about 3,500 tries
with the TypeScript SDK on a loaded machine. A first join of a user who is still banned is now `FORBIDDEN` whatever its date, and none of 2,906 tries differed. That includes a guest, and a banned user who is also suspended always gets the suspension's error. After an unban, or while the rest of a backlog may have one, the date decides. The failing test took 44 s, which first suggested a paused machine or a hung join. No try hung, and that time is unexplained.
