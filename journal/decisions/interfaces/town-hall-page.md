# The call page for a town hall

The page had text only, polled `GetRoom` from every member, and had no stage, waiting room or list of rooms. A chair must run a hall of 2,000 from it, and a resident attend from a phone.
[performance.md](../../../docs/performance.md#a-chairs-page) has the figures.

## Being heard

| Option | Result |
| --- | --- |
| Only LiveKit | A hall could not be rehearsed with `rollcall cluster`, and every page test would need a second server. |
| Opus through the forwarder, by WebCodecs | Chosen where the room names no gateway. Each 60 ms packet is an ordinary frame on track 1, so the SDK enforces the stage with no further code. The forwarder authenticates nobody, so it is not for a hall that strangers may flood. |
| Video through the forwarder | Not built: it has no congestion control, and a frame is limited to 64 KiB. |
| LiveKit in the page's bundle | 167 kB compressed on top of 126 kB, for every visitor. It is a chunk that loads when the joined room names a gateway. |

The server sent its files uncompressed and without a validator. Gzip alone takes the scripts from 375 kB to 126 kB, and a reload now gets 304.

"Speaking" is measured on the decrypted samples. LiveKit's `isSpeaking` was tried first. It comes from the packets' headers, so it would be true for a member who does not decrypt, and it never became true for the test's short beeps.

## Long lists

A virtual scroller was rejected without a measurement: it removes the focused row, and hides rows from a screen reader. Each list shows 50 rows, a button for more, and a search. The page had 2,520 elements with 2,000 members, hands and knocks each, and 2,530 with 10,000.
Hands and knocks arrive as whole lists, so the page spaces its reads by their length, at 4,000 entries a second. That adds up to 0.5 s at 2,000 and 2.5 s at 10,000, and is most of the time from Admit all until the list is empty. Deltas would remove it.

Admit all names the listed users. With the API's `all`, a banned guest who knocks again during the click would be admitted unseen.

## What failed

- The microphone was silent in 3 of 5 runs of the browser test. Its worklet returned false from `process`, on the belief that a connected input keeps it alive. It apparently ran once before the input was connected, which ended it. It now runs until it is told to stop.
- Hiding the toolbar while the message box had the focus moved the page under a click: the mouse-down took the focus away, and the mouse-up hit another element. The layout now depends only on the window's size.
- `raiseHand` failed after a lobby, which had consumed the Welcome that announces hands. Guests join without a lobby, so only an account's page showed it.
- The first run with 10,000 guests had them in one process, which reached its limit of 20,000 descriptors. It has no figure. Each server's guests are now a process.
