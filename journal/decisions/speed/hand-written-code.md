# What the hand-written fast paths gain

## Problem

Four fast paths went in on the evidence of profiles. Each was to be deleted unless it saves 3% by itself.

## Method

8 servers, 1,200 meetings under churn and a hall that fills to 450 senders, measured for 35 s. All variants ran side by side, on three seeds, at a load average of 35 to 95.
Two copies of one build differed by up to 1.3% for the servers and 2% for the generator. Figures are the CPU time that a variant adds, as the mean and the range.

| Variant | Servers | Generator | Decision |
| --- | --- | --- | --- |
| Ordinary system calls on sockets | 4.2% (3.8 to 4.5) | 10.5% (9 to 12) | The raw ones stay. |
| `proto.Unmarshal` for device frames and key messages | 7.0% (6.7 to 7.6) | 4.4% (3.6 to 5.7) | Our decoders stay. |
| `vtprotobuf`'s `UnmarshalVT` for those, on three other seeds | 2.5% (1.8 to 3.2) | 2.3% (1.4 to 3.4) | See below. |
| `crypto/hkdf` | | 11.8% (9 to 13) | `internal/kdf` stays. A ratchet step takes 0.74 µs instead of 3.7. |
| No `growStack` | | 1.8% (0 to 4) | Deleted. |

Our decoders gain under 3% over `vtprotobuf`, and stay all the same: about 300 lines would give way to a generator, a slower program, and 44,000 generated lines for
decoding, encoding and sizes. The encoders were not timed, because the edge assembles frames from members that it has encoded once, which no generated code does.

## Tried in the same runs

| Variant | Servers | Why it is not kept |
| --- | --- | --- |
| `TCP_INFO` for 8 writes in each 100 ms instead of 64 | −3.0% | So few samples need a loss of 25% to show six lossy accounts. Raising the number after a first loss would delay the answer to an overload by 300 ms. |
| A link's probe after 16 KiB instead of 2 | −1.6% | A blocked lane could be left without a probe. |

## What remains

At `peak` the servers' profile is flat. Of 17 cores while the hall fills, system calls are 22%, the scheduler 16%, garbage collection 9%, the core 8%, the store's log 4% and signature checks 2%.
Over the whole run the servers read 71,000 frames a second and write 84,000, of which 51,000 each are keep-alives and their answers. Reaching 8 cores needs fewer frames or cheaper wake-ups.
