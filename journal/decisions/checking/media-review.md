# Review of the mutes, LiveKit's frames and devices, and the SDKs' lobbies

A model that wrote none of the changes since release 0.4 in `client/`, `web/`, `livekit/` and `sfu/` read them, except for dialling. It tested them with real servers, LiveKit, Chromium and Firefox.

**Found and fixed.** Each case but the canvas also ran without its trigger, and passed. The canvas passed on release 0.4.

- [An unmute opened another camera or microphone](../../bugs/sdks/livekit-unmute-changes-the-source.md).
- [A screen or the application's own track was sent after it was turned off](../../bugs/sdks/livekit-own-tracks-outlive-a-mute.md).
- [A timeout in the token function ended retried requests](../../bugs/sdks/token-timeout-ends-retried-requests.md).
- Go's `Preview.Err` was documented as a `*ServerError`, and no longer always is one. The changelog now has that upgrade step.

**What held.**

| Claim | Check |
| --- | --- |
| The key provider's format drops a replay | A client with LiveKit's secret recorded 453 encrypted audio frames, and published them under the speaker's identity. The listener played none. One that had missed the originals played 151 in 3 s: the format does not bound a frame's age within its key's life. |
| Its nonces and memory | By reading: each attempt draws 96 random bits. A sender's tags are dropped with their generation, but those of a leaver's last generations stay until the call ends. |
| Its H.264 key frames decode | 12 of 12 new subscriptions with simulcast decoded. |
| Firefox sends both formats | A member in Chromium decoded its audio and VP8, also after a mute. A client without keys decoded no video, and got sound, as Opus decodes any bytes. |
| Go's `Close` is safe | 4,841 calls were closed at random moments, 2,123 of them joined, amid concurrent calls of their methods, while three nodes were killed and paused. None panicked or hung, and no goroutine stayed. The race detector was off. |
| Both SDKs fold case alike | They agree on every code point but 55, whose cases Unicode added after Go's version 15. |

**A cost that was not recorded.** LiveKit's server 1.13.11 cannot stop a transceiver, so each unmute adds one: 1 KB of the offer for a microphone, and 3.5 KB for a camera.
Turning the camera on took 0.25 s the 20th time and 1.3 s the 300th. By calculation, the offer reaches LiveKit's limit of 2 MiB after about 590 times.
With the limit set to 100 KB, the client then reconnected by itself, with a new offer, and the media returned.

**The changed tests.** Outside dialling, no changed test is weaker, apart from those that the refusal of release 0.3 and the answer to an unsaved restriction outdate.
"A track that is declared to be clear is refused" checked only that the client unsubscribed. Its replacements keep the subscription and check the decoder, which is stricter.
With a transform that passes each frame that fails, the three cases of the key provider failed, but that of SFrame passed, because it ended before a held frame's 5 s. It now lasts longer, and fails too.

**A wrong guess.** Firefox first seemed unable to send, with an oscillator as its source. With its fake microphone it could.

**Not tested.** A real SFU that reuses a receiver, LiveKit's native SDKs, and phones. Lobby previews had only their existing scripts and a reading.
