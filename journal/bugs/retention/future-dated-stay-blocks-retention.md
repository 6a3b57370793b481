Superseded by [unconfirmed dates](../../decisions/roster/unconfirmed-dates.md).

# One stay that was dated ahead kept later ones beyond the period

**Found by** a model tester.

**How it showed.** A clock was 25 days ahead during one stay. With a period of 30 days, both servers still exported the next, correctly dated stay on day 50.

**Cause.** The sweep stopped at a stream's first unexpired event, unless that was still in the future. Dates need not grow along a stream.

**Fix.** The sweep reads every call event.

**A regression of that fix.** Its author suspected it, and a model developer reproduced it. Release 0.2 and a server without peers add no [confirmed time](retention-origin-clock.md). Their stays under a clock
that was set back had lasted as long as an unexpired event before them, and were now deleted at once. Dates alone cannot say which of two events is wrong. So the origin now marks each call event whose date a
mirror's clock has checked, and only such an event expires ahead of an earlier one. Deciding by the room's version was rejected by reasoning: a server without peers has the latest version too.

**Cost.** The sweep also reads the streams that have nothing expired. A call event has 3 more bytes, which release 0.2 ignores.

Each server now also [checks an unmarked date at its arrival](unconfirmed-dates-checked-at-arrival.md).

**Tests.** `TestFutureDatedStayDelaysNoLaterStaysExpiry`, `TestBackdatedStayIsKeptWhileTheConfirmedTimeLags` and `TestUnconfirmedStayUnderAClockThatWasSetBackLastsItsPeriod`.
