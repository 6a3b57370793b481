Superseded in part by [unmuting](../keys/unmuting.md): a frame without a key waits 5 s.

# The WebRTC transform

## Problem

The documented recipe encrypted whole frames. H.264 decoded nothing, VP8 took nearly every frame for a key frame, and nothing
exported the first key, so the first 3.9 s were lost.

## Choices

| Question | Chosen | Alternative |
| --- | --- | --- |
| Which codec is a frame? | The worker asks the page once for each payload type. | The frame's `mimeType` lacks the format parameters, and H.264's mode 0 cannot carry an encrypted frame. |
| How much of an H.264 slice is clear? | Through its third Exp-Golomb code, which the depacketizer parses. | A fixed 2 bytes fails once the parameter set ID is large. |
| Each slice, or the rest as one? | One SFrame, escaped. | A tag for each slice costs 30 bytes each, and lets slices be removed. |
| Who has the keys? | One port and one set of ciphers for each attachment. | Shared state needs identifiers and reference counts, and saves one key derivation. |
| A frame without a key | Waits 500 ms, once for each outage. | Dropping a joiner's first frame drops its only key frame. |

## Late transforms

The first recipe said to attach in the task that creates the sender or delivers the `track` event, and its tests sent one way only.
Chromium 156 accepts a transform after the task that created the sender or receiver, and never uses it. A sender attached 300 ms late sent
plaintext: a peer without keys decoded 70 of 70 frames. An offerer's receiver is older than its `track` event, so it never decrypted, and played
unencrypted frames.

| Option | Result |
| --- | --- |
| Require `encodedInsertableStreams: true` | Chosen. Late senders and receivers, a replaced transform and a renegotiation to H.264 all decode, and a sender without a transform sends nothing. The attach functions need the connection to check it. |
| Call `createEncodedStreams`, which throws when it is late | It detects the case, but otherwise claims the frames, and an offerer's receiver would still be late. |

## Replay windows

Each attachment first kept its replay windows inside its decryptors. `setSender` from A to B and back therefore reset A's windows, and `close()`
kept the keys, because dropping them would have reset the windows too.

| Option | Result |
| --- | --- |
| Keep the decryptors of every earlier sender | It keeps their keys, and an SFU that controls the signalling replays to a new receiver instead. |
| Windows apart from the keys, shared by all receivers of a call | Chosen. It matches `call.decrypt`, and a withdrawn key is dropped at once. One track can no longer feed two receivers of a call. |

## Padding in the tests

Chromium sends padding while it sends no frame, so the test of an expired key ignores packets with RTP's padding bit. Such a packet may also carry a
payload, so the test counts the receiver's payload bytes as well. The tests of a refused codec and of a missing worker require 0 for both counts.

## Results

`webrtc.test.ts` in Chromium 156, 27 s with a join and a leave, 148 of 7,340 packets lost. The plain connection ran at the same time.

| Codec | Decoded, encrypted | Decoded, plain | Key frames, encrypted |
| --- | --- | --- | --- |
| Opus, 20 ms not concealed | 1,354 | 1,353 | |
| VP8 | 533 | 533 | 1 |
| VP9 | 538 | 539 | 1 |
| H.264 | 491 | 489 | 1 |

With the VP8 header encrypted, the test fails within its first 10 s. Without the check of validity, the test of a stalled page fails.

Firefox 153 gathered no loopback candidate under any preference that was tried, so it is not in the tests. In a network namespace with
a virtual interface, Opus, VP8 and VP9 decoded in both directions between it and Chromium: 96 to 100 video frames in 5 s, all that were
encoded. Chromium first refused Firefox's video offers. I suspected the order of the `fmtp` lines, and then `rtx`. The cause was `rtcp-fb`
lines for the codecs that `setCodecPreferences` had removed.
