# Review of the SDKs' update queue, clock steps and key requests, and of the burst rate

A model that wrote none of these changes read them, and tried them on real processes with three cores.

## Found

| Find | State |
| --- | --- |
| [Retried updates delayed an unmute by 22 s](../../bugs/sdks/retried-updates-delay-an-unmute.md). It was new in Go | Fixed in both SDKs |
| [A clock step during a keep-alive muted a sender for 4 s](../../bugs/sdks/clock-step-during-a-keep-alive.md) | Fixed |
| In a call with constant leaves, 24 steps of 1 s made 2 frames of the stepping sender undecryptable. By reading, its frozen key expires, so it uses the next one before that is delivered | Part of the [known issue](../../../docs/known-issues.md#a-step-of-a-browsers-wall-clock) |

## Costs

**Clock steps.** In Chromium, with WebRTC audio and a shifted `gettimeofday`, nine steps of 1 s to an hour in both directions each cost 0.1 to 1.4 s of sound, and the sender always recovered. Without a step, no frame was lost.
In Node, steps of 1 s cost nothing before every step expired the key. A receiver lost no frame in 24 steps, with frames up to 4.5 s late, but reported `reconnecting` for 0.1 s four times.

**The burst rate delays a large call on a healthy host.** One server had a call of 4,000 listeners with summaries, of whom six unmuted within 0.3 s. The median time from unmute to decryption was 0.2 to 0.3 s longer with the burst rate
in each of four alternating pairs: two against the round's first commit, and two against a build with a hundredfold `minBurstRate`. The generator lagged by 0.05 to 0.9 s on a shared machine, so these runs give no figure.
The longest unmute took 1.5 s, and no promise was violated.

## Tried without a find

- **No key requests across a cut.** 310 devices on four servers, one of release 0.4, with a summary roster, round trips of 300 and 880 ms, a relayed link, three one-way cuts, a kill, a pause and stalled devices: 791,647 checks of P5, no violation.
- **Random overlapping calls** of Go, Node and Chromium devices under cuts, device outages and server faults. The only reports were a silenced member's refused messages, which are now intended.
- **The five regenerated transcripts.** Four differ only in the omitted requests and their polls. `buckets-sender-returns-after-its-expiry` had no scenario before, so Go now checks more.
  Without `mayHaveExpired`, that scenario fails by its transcript only; its assertion on the record's kind still passes.
- **Shedding by age**, by reading only. The age comes from the echo of the server's own clock, and lies between the connection's start and now. A device's false echo can only shed its own rejoin, or exempt it from this rule.
- **`switchActiveDevice`**, by reading LiveKit's source only. Tracks of `createLocalTracks` do not count as provided, so they still switch.

## Changed tests

| Test | Verdict |
| --- | --- |
| `restored_entry_test.go`, `speaker_order_test.go` | As strict, and stricter |
| `time.test.ts`, `backward-step.test.ts` | As strict. The smaller values stay below a step, which would expire the key for another reason |
| `webrtc.test.ts` | As strict on decryption and lockout. A video track whose encoder is slow now has 300 s instead of 10, so the test no longer notices a slow encoder |
| `web/test/promises` | Its allowance after a lag of the test's event loop is not in `docs/promises.md`: it models paused devices, from a lag of 0.1 s in each turn. The SDK shares that loop, so its own slowness could excuse P3, P5 and P6 for a while. Each rule must still apply 50 times, so a lasting lag fails the run. It passed on three cores, and on one beside a busy loop |

## Leads that were not tried

- An update to a listener and one back to a sender are both acknowledged before the first one's delta. `StartSpeaking` may then return just before a brief `ErrNotSender`.
- A clock step of a sender in a call of over 128 members, whose keys are nearly always frozen and travel for longer.
- Firefox's rounded clocks, with which a worker may see a step of about 0.75 s that its page does not.
- The burst rate with 20,000 listeners on one server, and rejoins under a real overload.
