# Unmuting

## Problem

A listener's `Update` to a sender took about 2 s in a hall, and 4.75 s beside one silent member. Its own entry, its first key and the
acknowledgements each waited for a batched write, and it could not encrypt before the last acknowledgement.

## Choices

| Question | Chosen | Alternative |
| --- | --- | --- |
| Who waits for the key? | The receiver holds early frames for 5 s and 4 MiB. | The sender waits for reports. The slowest member then delays everyone, so only `Update` and `PrepareToSpeak` still do, as P5 requires. |
| What is a prepared device? | A sender that refuses to encrypt. Servers and receivers of 0.3 need nothing new. | A third state in the entry changes the federation format, and its keys must rotate like a sender's anyway. |
| When does a muted sender become a listener? | After a minute, so that a reply needs no wait. | At once: each turn in a dialogue then costs a key for every member. |
| How often is a first key urgent? | Once in 10 s for each membership. | Always: an `Update` passes no admission control, so one device could force a write to every member at will. |
| A former sender's keys | Kept, behind one check: `member.checkDecryption` in Go, `Peer.checkDecryption` in TypeScript. | Erased. A sender that never saw its own entry change keeps its generation, and an erased generation cannot be installed again. |

## Each change's own gain

The simulation, 300 devices, in simulated time. Each row removes one change.

| Variant | Unmute to decryption, p99 | `Update` returns after |
| --- | --- | --- |
| All changes | 127 ms | 70 ms |
| The own entry waits for its batch | 175 ms | 118 ms |
| The first key travels like a rotation | 727 ms | 670 ms |
| Acknowledgements wait for their batch | 127 ms | About 900 ms |

The SDKs also agree keys while the `Update` is in flight. The simulation has no CPU time, and that gain was not measured.

Beside a silent listener, `StartSpeaking` is decrypted after 0.13 s on real processes, and `Update` still takes 4.75 s.
`moderated-hall` on separate machines at e7dec40d, one run: 218 ms at p99 unprepared, and 1.3 ms prepared.

## What was deleted

`rollcall join` had a queue of its own for frames without a key, and the WebRTC transform a wait of 500 ms. Both now follow the rule of `DecryptOrHold`.
