# An engine with an exported key stayed silent after a short outage

**Found by** a model acting as tester.

**How it showed.** A Go device was offline for 13 s, so its key expired and its lease did not. After the resume its engine was never told to export again.

**Cause.** The same generation became valid again, and `SenderKeyChanged` reported only a new index or a shorter validity.

**Fix.** It also reports each change from "no export would succeed" to "one would", and a longer validity once the exported one has ended. That replaces the resets of the observed index at a mute and at the loss of the floor.

**Test.** `TestKeyThatIsValidAgainAfterAnOutageIsReported`.
