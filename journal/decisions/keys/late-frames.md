# Frames that arrive late

## Problem

P5 allows a frame 5 s in transit, in any order. The first receiver counted instead of timing: a window of 64 counters,
8 generations, and one ratchet step behind the newest frame. Real media broke each. An export moved the counter by 2^32
every 4 s, so any frame that crossed it was a "replay". A device that joined and left in a loop made a small call rotate
once per round trip, so 8 generations lasted under 100 ms. No test had delayed a frame.

## The replay window

| Option | Result |
| --- | --- |
| A wider bitmap | Not built. No width survives the jump of an export, and released programs must go on jumping, because they restart at `firstCounter`. |
| A window for each range of 2^32 counters | Not built. A released sender opens 900 ranges an hour, and a dropped window cannot be told from a paused track. |
| The ranges of missing counters, each with an expiry | Chosen. A jump is one range, an ordered stream has none, and the reach is a time at any frame rate. |

A missing frame was sent before the one that overtook it, so its range can expire 5 s after that arrival; it gets 8 s.
This alone repairs released senders. Tracks, in the counter's high byte, are then needed only by engines that share no
counter. A released receiver has one window and reads only the highest track, so track 0 stays the default.

Extending a key's validity needed no new export call. An engine keeps counting in its first range and ignores the later
reservations. A call that returns a key without counters would have let a caller carry old counters into a new generation.

Earlier ratchet steps expire 8 to 16 s after a later one authenticates. Generations last 20 s, which is 14 s of use and
5 s in transit; the former 15 s was too short even without a loop.

## How often a small call rotates

One sender's deliveries in a modelled call of 120, while a device joins and leaves 300 times in 30 s. The joins alone need 300.

| Least life of a generation | Deliveries | Longest lockout |
| --- | --- | --- |
| 4 µs for each pair of a member and a sender (58 ms) | 36,000 | Under 0.1 s |
| 250 ms | About 14,700, by calculation | 0.3 s |
| 500 µs for each pair, at least 250 ms (7.2 s) | 1,014 | 7.1 s |

The last is chosen. An isolated leave still rotates at once, a call of up to 44 locks out within a second of any leave, and
the cost is continuous at 128 members, where the deadline policy begins. A token bucket would also serve a few quick leaves
at once, at the price of more state in two implementations.

## Rounded clocks

The TypeScript clock counted each forward swing of `Date.now() - performance.now()` as a suspend and ignored the swing back.
With both clocks rounded to 16.7 ms it was 40 ms ahead after 43 ms. Raising the threshold above the rounding would lose short
suspends. It now measures from the greatest difference so far, and lowers that only after a backward step of 250 ms.

## Released SDKs

Both released SDKs and both new ones shared a call on the new server for 25 s, with 112 joins and leaves of a looping device.
Two TypeScript senders used the former export recipe. Frames reached the new TypeScript receiver 0 to 5 s late and the released one
300 ms late. All 20 pairs decrypted every frame, about 500 each.
