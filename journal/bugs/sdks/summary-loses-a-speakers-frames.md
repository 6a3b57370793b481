# With a summary, a new speaker's frames were lost

**Found by** a model acting as tester, in two ways.

**How it showed.** In both SDKs, the first 4 to 15 frames of a correctly pinned speaker failed with `rejected-sender`. In a browser, `attachReceiver` never decrypted a muted listener that had rejoined.

**Cause.** A summary lists a member only once it speaks. The proof of its pin follows a round trip later, and `decryptOrHold` took the missing proof for final.
`attachReceiver` follows a rejoin by the old membership's user and device, which the summary had never listed.

**Fix.** A frame is held while the proof is awaited, within the usual 5 s, or 1 s if the sender has no right to send. `attachReceiver` asks for an unlisted member with `RosterQuery.membership_id`, and checks the answer against that ID.

**Cost.** One query for each receiver of an unlisted member. It finds nothing on a server of release 0.4, or if that membership has ended before the attachment. The application must then call `setSender`.

**Tests.** `TestFramesAreHeldUntilTheirSenderHasProvedItsPin`, and `web/test/node/summary-speakers.test.ts`.
