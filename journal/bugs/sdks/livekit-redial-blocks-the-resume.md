# A redial of a hung LiveKit gateway blocked the device's resume

**Found by** a model acting as tester, with one nginx in front of both, in Chromium and Firefox.

**How it showed.** The server restarted within a second while the gateway hung. The page rejoined as a new membership after 15 s (P6).

**Cause.** A browser connects one WebSocket to an address at a time, and the attachment went on dialling while the call reconnected.

**Fix.** While the call reconnects, a room that is not connected is disconnected, and dials again afterwards. A connected one is left alone.

**Cost.** If both connections fail together, LiveKit connects anew instead of resuming.

**Test.** "LiveKit does not redial while the call reconnects" in `web/test/browser/livekit-devices.test.ts`.
