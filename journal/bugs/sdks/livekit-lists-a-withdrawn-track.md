# After a mute in a reconnection, LiveKit listed a microphone that sent nothing

**Found by** CI, where "a device that is turned off during a reconnection stays off" failed once. Its assertion was not kept, so we do not know which of the two causes below it met.

**How it showed.** The SFU kept a microphone track in the speaker's list until the next connection, and logged `could not retrieve buffer pair`. Nothing was captured or sent.
The others saw a microphone that was on, and `getTrackPublication` returns the first track of a source, so it would hide the real one after an unmute.
It did not show in 149 runs of the test, with two cores or one for each. With the SFU's ICE candidates delayed by up to 80 ms, it showed twice in about 60 reconnections.

**Cause.** A full reconnection lists the tracks, and then publishes each again, also one that has ended meanwhile. The attachment withdrew that track as soon as it was published, which is about when the DTLS handshake ends.
LiveKit's server 1.13.11 starts the offered receivers at that moment, and adds each track in another goroutine. If the withdrawing offer stops the receiver in between, `MediaTrack.AddReceiver` returns before it registers the handler that would remove the track.

**Fix.** An ended track is not published again. One that ends after its publication stops at once, but is withdrawn only when the reconnection has ended.

**Cost.** `isMicrophoneEnabled` stays true for the rest of that reconnection. The reconnection is 1 s shorter if a camera was turned off, because LiveKit no longer waits for the dimensions of the ended track.

**A second cause, in the test.** It asked `ListParticipants` whether the tracks were gone. LiveKit answers from a copy, which each ending track overwrites with its own snapshot, without a lock.
In one of about 60 rounds of rapid toggles, the copy kept a camera for good that the listener had seen end. That test's SFU now answers from the room itself. Its assertions and timeouts are the same.

**Wrong guesses.** A capture that outlives the mute, and a race between the two transforms of a receiver. Neither showed in any run.
The first fix waited for the `statechange` event of the sender's DTLS transport. In one of 150 reconnections the track was then never withdrawn, so the attachment now follows the room's state.

**Tests.** The two "turned off during" tests of `web/test/browser/livekit-devices.test.ts`. Each fails in every run without the fix. `.ci/run` now repeats the failed assertions at its end.
