# A frame could decrypt once in the WebRTC worker and once in `call.decrypt`

**Found by** a model tester, as a lead.

**Symptom.** An SFU could pass an Opus or VP9 frame to the application as a message, or a message to a decoder. Neither has a clear header
that would make the two differ.

**Cause.** The worker and the page each have their own replay windows.

**Fix.** Whichever first authenticates a frame of a sender's track keeps that track, and the other drops its frames as replays. The worker asks the
page once for each track. Shared windows would cost a message for each frame, and other additional data would break calls with the previous release.

**Cost.** The first frame of a track waits for the page. An SFU that misdirects the very first frame blocks that track, which it can do anyway.
The call forgets a sender's tracks after 4,096 later departures.

**Tests.** "a track decrypts either in the call or in the transform worker" in `web/test/node/sdk.test.ts`, and `web/test/unit/codecs.test.ts`.
