# The browser client

## Problem

The TypeScript SDK must reproduce the Go key ring exactly, but WebCrypto is asynchronous and a browser may throttle
or freeze a page. A page must decrypt 2,000 senders within 2 s of joining. All figures are from Chromium 156 on a
shared 32-core machine, whose load average moved between 20 and 150, so they are noisy.

## Synchronous decisions, asynchronous cryptography

| Option | Result |
| --- | --- |
| An asynchronous ring behind one lock | Not built. A bundle for 2,000 members would hold the lock for hundreds of milliseconds, ahead of removals and frames. |
| A JavaScript cryptography library | Not built. Private keys could not be non-extractable. |
| A synchronous ring whose secrets are promises | Chosen. |

A poll marks holders and returns a plan, and the ciphertexts follow. A ratchet step is a new promise. The only checks
that repeat after an `await` are `valid_until` and the replay window. The ring was written from `proto/README.md`
and the transcripts' format, and reproduced all 20 transcripts on its first run. The Go source was read only
afterwards, to settle what to add to the document:

- An `Error` before the snapshot had no rule except for three codes. The two clients had made different choices.
- Whether a peer with a low-order key is a holder, and whether absence from a snapshot erases received keys.
- The field names inside the transcripts.
- Every browser constraint below.

## The join

One call costs this much on the calling thread, as the mean of 2,000: import of a public key 11 µs, X25519 85 µs,
HKDF 20 µs, AES-GCM 20 µs, SHA-256 14 µs. A sender needs 11 calls, about 260 µs, so the floor for 2,000 is 0.5 s. The
calls did not run in the background, so they go in batches of 64 with a yield between.

| Version | Join of 2,000 senders | Longest event loop delay in the join |
| --- | --- | --- |
| Media WebSocket on the page's thread | 2.18, 1.85, 1.83 s | 173–210 ms |
| Media WebSocket in a worker, with the two changes below | 1.52, 1.37, 6.04 s | 163–452 ms |
| The same, later | 0.72, 0.98, 1.20, 1.09, 1.70 s | 113–187 ms |

The first guess was that X25519 dominates and needs a pool of workers. The profile put `deriveKey` at 98 of 920 ms,
and native code outside any script at 399 ms. A page that discards its frames still spent 99–154 µs on each WebSocket
message. With a worker that owns the socket and posts batches, that is 4–7 µs. The page therefore hands its own frames
to the worker too, which drops one that is older than 0.5 s, since it may have waited through a freeze.

Two more changes had no gain that the noise let us measure alone: installing keys batch by batch instead of frame by
frame, and cheaper hexadecimal and header code. The versions did not run alternately.

The 6.04 s run had a load average above 70. In its rotation 11 senders did not decrypt for a time, and at least one
row showed no new generation after 16 s. CPU starvation of the 2,000 Go devices is likely but was not shown. The
benchmark has since counted the frames that they fail to send, and the failure has not recurred.

## Redialling

Chromium delays WebSockets after failures. Nineteen consecutive failed dials took 8 to 13 ms at first, then 26, 48,
83, 184, 291, 1,221, 711, 3,372, 2,672, 1,467 and 3,266 ms. A restarted server waits 5 s, so following the protocol's
redial rule through a 15 s outage could lose the membership. The SDK redials with an HTTP request instead, and opens
a WebSocket when that is answered.

## Time

No browser clock is both monotonic and sure to count a suspend. The SDK adds forward steps of `Date.now()` to
`performance.now()`. That errs towards old, which is right for keys and wrong for the echo, where it would date a
keep-alive too late. So the echo ages with `performance.now()` alone.

## Testing a frozen page

The first test froze a Playwright page through the DevTools protocol, and the page kept sending: Playwright forces
its pages to be visible. Its `noDefaults` option and turning off focus emulation changed nothing. The tests now open
these tabs with raw protocol commands. A 100 ms timer in one ran 7 times in 55 s, while the worker's timers kept its
lease and its frames going.

Removing the timer worker made the tests fail, but removing `valid_until` at first did not fail the frozen page's
test: the waking page read its backlog and rotated before its next frame was due. The test now sends a message from
the `resume` event, and fails without the rule.
