# Texts of the call page were untrue

**Found by** a model tester, in Chromium against real servers.

**How it showed.** A removed device was said to leave "at once", although it read on for seconds. "You decrypt N" counted senders whose frames had
stopped. A link cut within its media URL, and a room whose server was down, gave advice that did not apply.

**Cause.** The count ignored the age of a reception, and the notices did not distinguish a refusal from a lost connection.

**Fix.** The confirmations state the 15 s of P4. The count uses the same age limit as the badges. The notices name the link as a possible cause, and
blame the connection only if the server has not answered.
While the page reconnects, the roster's count says that it is from the last connection.

**Cost.** None.

**Tests.** `web/test/pages/notices.test.ts`.
