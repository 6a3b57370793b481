# Trusting LiveKit's client with neither frames nor devices

**Problem.** LiveKit's client obeys its SFU, and Rollcall does not trust one. The SFU could [forge frames](../../bugs/sdks/livekit-sfu-forges-frames.md) and
[turn on a microphone](../../bugs/sdks/livekit-devices-ignore-the-selection.md). Each earlier guard was a listener that repaired LiveKit's state afterwards.

**Frames.**

| Option | Result |
| --- | --- |
| One more listener | Not built. A change of a track's `encryption` need not raise any event. |
| Force `encrypted: true` in the messages to LiveKit's worker | Not built. It fails open if a private message changes, and leaves replays, the SFU's blank frames, and the SFU's choice of the ID that selects a cryptor. |
| Refuse the key provider | Not built. It is the only format of native applications. |
| Implement LiveKit's format in Rollcall's transform | Chosen. It replaces three modules of 271 lines with one of about 150, and has no state in which a frame passes. |

The format has no counter that is known to be shared by all of LiveKit's SDKs. A window over the RTP timestamp in the IV would have bounded the memory, but would drop good frames of a sender
that builds its IVs otherwise. So a receiver remembers 48 bits of each authenticated tag until the generation ends: by calculation, 2.3 MB an hour for a sender of 80 frames a second.
The format was compared with the cryptor of `livekit-client` 2.26.3. The run with LiveKit's Rust core was not repeated. Native applications keep LiveKit's cryptor and its weaknesses, which the threat model names.

**Devices.** One function compares the selection, the right to send and the connection with the tracks, and never waits. Off ends a track for good, and on captures a new one.

| Option | Result |
| --- | --- |
| A queue of operations for each device, as before | A mute waits behind a prompt or a publication, and LiveKit's reconnection runs outside the queue. |
| Mute, and keep the publication | Not built. The microphone stays captured, and the SFU can order an unmute. |
| Stop and unpublish | Chosen. Turning a device on costs a capture and a publication, and a processor that was set on the old track is lost. |

From turning the microphone on to three decoded frames at a listener, in Chromium on three shared cores, as the median and range of 7 tries in one run each:

| Signalling round trip | Mute and unmute, before | Stop and publish |
| --- | --- | --- |
| Loopback | 108 ms (103 to 114) | 237 ms (184 to 254) |
| 100 ms | 164 ms (158 to 175) | 404 ms (391 to 475) |

The attachment replaces six methods of LiveKit's objects, of which `restart`, `setTrackEnabled` and `onPageLeave` are not public. The browser tests depend on each.

**Wrong guesses.** I assumed that a new publication need only not wait for one that the SFU has refused. It was accepted and never heard: the server keeps the refused track's offer, and
matches it by kind to the next request. So a refusal now replaces the connection. I also assumed that Firefox gathers loopback candidates with `media.peerconnection.ice.loopback`. It did not, so its test has a network namespace.

**The gateway.** Passing on one handshake of a membership at a time was not built: LiveKit answers a join before it writes the row that the race deletes. The gateway
instead removes a participant that the API cannot reach by joining under its identity, which needs neither the row nor the participant's RPC topic.
