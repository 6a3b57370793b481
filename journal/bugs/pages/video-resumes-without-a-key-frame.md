# In Chromium, video resumed 2.5 s late after its sender had been a listener

**Found by** a model acting as tester, with Chromium and real servers, in 2 of 2 runs.

**How it showed.** In the 3 s after the update back to sender, a receiver decoded 10 of 60 video frames, and all audio.

**Cause.** The worker drops a listener's frames, so the next one has no reference. It called `generateKeyFrame`, which Chromium's transformer lacks. The receiver's worker had dropped nothing, so the decoder waited for its timeout of 3 s.

**Fix.** Without that method, the page requests the key frame with the `encodingOptions` of `setParameters`. The receiver decodes 59 of 60 frames. The same code runs after any other mute.

**Cost.** One `setParameters` with unchanged parameters after each mute. An application that waits between its own `getParameters` and `setParameters` can have that call rejected, as the standard allows anyway.

**Test.** "a sender that was a listener resumes with a key frame that no receiver has to request" in `web/test/browser/webrtc.test.ts`.
