# A link leaves a slow path for a prompt and much faster one

**Problem.** [A long or thin direct path](../../bugs/federation/slow-path-ignores-a-relay.md) served worse than a cut one.

**Decision.** The [rules](../../../internal/federation/README.md#relays) use one measure, the round trip of the window's probes, which includes the queue of a thin path. Only the arbiter applies them, so the ends cannot disagree,
and a peer of release 0.4 follows its verdicts. A link leaves at 1.25 s and returns under 1 s. A thin path is fast while it is idle, so a hold that grows fourfold bounds how often the link tries it again.

**What failed.**

| Attempt | Result |
| --- | --- |
| A lossless migration to the relay | It waits for the old path's queue. At 48 kbit/s that path fell silent first, and a direct link replaced the relay twice: 225 failed frames, 2 late pairs and 3 late joins in one of two runs. With a new link, three runs had none. |
| Any relay of under two thirds of the round trip | With every link of a server at 64 kbit/s, an idle one looked fast. `faults-disks` had 298 violations instead of 80 to 160. A relay's recent worst round trip and the duration of its TLS handshake now count. |
| Only the last sample | A queue on the return path releases the acknowledgements together, and the last of them is the fastest. A link with bursts in both directions never moved. |
| A probe in answer to each of the peer's | It did not catch bursts of 16 KiB from that peer, and disturbed the window: an event took 2.1 s where a test allows 2. |

**Limits.**

- Only a server that has links with both ends offers a path. Asking the whole directory, as after a cut, would send dozens of handshakes to a server whose uplink is the bottleneck.
- Bursts of under 3 s that only the other end sends can go unnoticed.
- A key link leaves a long path, but not a thin one. Its node does not know the path of the main link.
- Each return to a thin path can lose frames until the link leaves it again.
