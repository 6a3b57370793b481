# One stay that was dated ahead kept later ones beyond the period

**Found by** a model tester.

**How it showed.** A clock was 25 days ahead during one stay. With a period of 30 days, both servers still exported the next, correctly dated stay on day 50.

**Cause.** The sweep stopped at a stream's first unexpired event, unless that was still in the future. Dates need not grow along a stream.

**Fix.** The sweep reads every call event.

**Cost.** It now also reads the streams that have nothing expired. Release 0.2 adds no [confirmed time](retention-origin-clock.md), so its stays under a clock that was set back expire
by their dates, and an unexpired event before them no longer delays that.

**Test.** `TestFutureDatedStayDelaysNoLaterStaysExpiry`.
