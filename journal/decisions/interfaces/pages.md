# The pages, as new users try them

These faults needed a choice of mechanism.

| Cause | Options | Choice |
| --- | --- | --- |
| The second click of a double click lands on what the first one revealed | Move each button; disable new buttons for a moment; drop the second click | One capturing listener drops a click within 500 ms and 24 px of the last, or with a click count above 1. It also covers Mute, which no layout can. |
| A script cannot ping a WebSocket, so a hung forwarder looks like a silent call | A second connection that hears the page's own frames; a subprotocol; a ping message | A 4-byte ping with the last frame's number, which also confirms delivery. A second connection doubles the downlink. A browser fails the handshake if an older forwarder selects no subprotocol, so the forwarder announces pings with a first message. |
| The log judged "at the end" only when a message arrived, and a notice had resized it before | A `ResizeObserver`; `flex-direction: column-reverse` | The style, which deletes the scrolling code. |
| The federation view replaced whole tables, and paused that during a selection | Restore the selection; replace only changed cells | Changed cells, by `isEqualNode`. |
| A server knows nothing about a peer without a link | Probes by every server, always; probes while someone looks | The view calls `DiagnosePeer`, so an unwatched federation has no new traffic. |

Only the chosen options were built. The others were rejected by argument, without measurements.

`GetRoom` already listed bans, but with every member and entry. Showing the lock to 2,000 devices needed a response of
constant size, hence `view`. The page polls it every 10 s, because the device protocol carries no room settings.

## What went wrong

- **Playwright cannot drive Firefox ESR 153.** Its `moz-firefox` channel launches it, and then fails each new page on
  `emulation.setMediaFeaturesOverride`, which no option turns off. The main flows use Puppeteer.
- **The rejoin after a reload worked in Chromium and not in Firefox.** The page checked in `pagehide` whether it was
  connected. Firefox has closed the WebSockets by then, so the hang-up was not sent either. The page now also
  acts on `beforeunload`.
- **The first test of an idle peer found none.** It ran after another peer was killed, and a server that has lost a
  peer links to the idle ones in search of a relay. So does one that starts 1 s before its mirrors, which made the test
  fail once on a busy machine. It now waits for the server to report the peer as idle.

## Not tested

Safari. The test of its keyboard changes `visualViewport` by script in Chromium.
