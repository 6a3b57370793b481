# An SFU could play its own frames under any member's name

**Found by** a model acting as tester, with a real LiveKit behind a proxy. The cases of Firefox and of the shared receiver were found by a model that read LiveKit's client.

**How it showed.** With `keyProvider`, a track that was declared clear played after its mute and unmute, or when the SFU changed its declaration later. Replayed frames played too.
In both formats, a receiver got its transform only at an event that the SFU can delay with a resume, and Firefox decoded the forged frames of a receiver without one. One receiver could also serve two members' publications.

**Cause.** LiveKit's cryptor passes whatever the SFU declares to be clear, and a listener only disabled such tracks.

**Fix.** Rollcall's transform [implements LiveKit's format](../../decisions/keys/livekit-frames-and-devices.md). Each receiver has a transform from its creation, and the keys of one publication.

**Cost.** 8 bytes for each received frame of a key generation with `keyProvider`. H.265 is refused in that format too.

**Tests.** `web/test/browser/livekit-frames.test.ts`, also run in Firefox, and `web/test/unit/livekit-format.test.ts`.
