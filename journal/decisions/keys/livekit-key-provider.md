# Rollcall's keys in LiveKit's own frame format

Browsers no longer use LiveKit's cryptor or the guard described here: see [livekit-frames-and-devices](livekit-frames-and-devices.md).

**Problem.** LiveKit's native SDKs encrypt only with its key provider: 8 bits of key index, keys that neither expire nor can be deleted, and a
ratchet that is not SFrame's. A prototype mapped each generation to one index. Two members lost each other when a third joined, and with the
sender's server paused a leaver still saw video after 22 s.

**Steps.** A receiver learns a ratchet step from the SFrame header, which LiveKit's frames lack. A generation has up to 142 steps, and two are held at once.

| Option | Result |
| --- | --- |
| Use LiveKit's ratchet | Not built. A joiner gets a step of SFrame's chain, from which LiveKit's cannot be derived. |
| Use only step 0, and rotate at each join | Not built. The joiner waits for the switch, which one vanished device delays by up to 13.75 s (P5). |
| Announce each step | Not built. It costs a message to every member for each join, and races the frames. |
| Install 10 steps of 25 generations in advance, and end a generation before step 10 | Chosen. A joiner decrypts at once, and a join costs at most what a leave does. |

Without the limit, a model with a join every 0.75 s lost frames after 14.6 s. Without the advance installation, a third joiner made Chromium request key frames.

**The switch.** I assumed that a delivery report takes longer than the receiver needs to install a key. It does not. The workload was two Chromium pages and
LiveKit's Rust core on three cores, through 60 joins and 52 leaves in 29 s, with video at 10 frames a second.

| Switch | Runs | Missing keys in Chromium | Fewest frames decoded |
| --- | --- | --- | --- |
| At the last report | 1, and 2 without the native member | 2, and 0 in those two | 261 of about 290: one freeze of 3 s |
| 0.5 s later, with one installation queue for each sender | 3 | 0 | 293 |

The two changes were not measured apart in Chromium. A Go model whose receiver needs 100 ms for a generation fails at the first rotation without the delay.
The delay is in the key ring and not in the adapter, so a joiner still gets the key in use, and the deadline of P4 stays. It prolongs a lockout by 0.5 s.

**Expiry.** A timer in the page cannot stop LiveKit's worker while the page is blocked. With the page in `alert()` and its server paused, a leaver decoded all
150 frames of the next 15 s, and went on. So `livekit-worker.js` wraps `crypto.subtle.encrypt` around LiveKit's worker, and checks the key's validity for each frame. The leaver then
decodes 94 to 109 frames, and 80 to 104 with Rollcall's own transform. The guard knows a key by a fingerprint, and so needs none of LiveKit's private messages. A native cryptor has no such hook, so
the application checks `CanSend` for each captured frame.

**Rollcall's own transforms** register as LiveKit's `e2eeManager`. Without one, LiveKit creates senders for backup codecs without an event, and reserves others before it
announces them. The adapter uses one event that LiveKit marks as internal, `localSenderCreated`, and no private field.

**A wrong guess in the tests.** LiveKit names public STUN servers to its clients unless it is given one. Giving it its own media port made every connection fail, probably because Chromium
takes all packets from that address for STUN answers. A silent loopback socket works.

**A change of address.** After `notifyNetworkChange`, a new speaker's frames decrypted within 419 to 426 ms in TypeScript (8 runs on loopback), and 500 ms in Go (8 phases, in virtual time at a round trip of 20 ms).
