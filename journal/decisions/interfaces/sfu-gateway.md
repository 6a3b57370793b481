# Tickets, and a gateway that evicts only on evidence

## Problem

A prototype connected Rollcall to LiveKit with a bot user in each room, and a signature that it had invented. It failed in invite-only rooms,
admitted a banned user's old LiveKit token, and evicted whoever its copy of the roster lacked.

## Tickets

A JWT under the server's directory key, since every SFU's language has a verifier. An event was the alternative: it needs our protobuf
schema and hash, and it verifies under retired keys, which a credential must not. The ticket is an RPC, not a device message, so it needed no change of the device
protocol. It writes nothing, so it works in version-3 rooms; only the setting `sfu_url` needs version 4.

LiveKit's `canPublish` follows the right to send, not `is_sender` as in the prototype. `startSpeaking` sends before the entry changes, and LiveKit
unpublishes the tracks at each loss of the permission, which `stopSpeaking` would cause a minute later.

## When to evict

| Option | Outcome |
| --- | --- |
| Evict whoever the roster lacks | Empties the room when the gateway's server restarts, is cut off for 35 s, or loses its last user in the room. The members could all still hear each other. |
| Evict on the stream's final leave reasons | The roster has no change for the leave or ban of an entry that has expired. After its own restart the gateway cannot tell a leaver from an expired member. |
| **Ask the server for evidence** (`GetMembershipStates`) | Chosen. The stream is only a cache and a trigger, so the gateway stores nothing. It costs one request for each batch of leaves. |

Evidence is a stored leave, a revoked home server, or an exclusion by the room's state. The first version also took a ban as evidence for an entry that it
had never shown. That was wrong: an entry can overtake its user's unban. It now needs the entry's control parents
(`TestEntryThatOvertakesItsUnbanHasNotLeft`). The price of the rule is that a lost server's members stay in LiveKit, without keys.

## Old tokens

LiveKit cannot revoke a token, and gives each participant a new one that lasts 10 minutes, so a short lifetime achieves nothing.

| Option | Old token | Cost |
| --- | --- | --- |
| A sweep every 0.5 s | Evicted after 475 ms (median of 40, at most 500), and can repeat that | One list of participants for each room and sweep |
| A signalling proxy that substitutes a token with the present rights | Refused | The gateway's restart interrupts signalling, but not media |

Both are in. The sweep is needed anyway for restarts, and for a leave between the proxy's check and LiveKit's join. Webhooks were not built: they would need
LiveKit's configuration, and the sweep too. LiveKit's source showed a bypass that we had not guessed: the parameter `publish=x` connects as `ID#x`, which an
eviction by identity misses.

## Figures

The method is [below](#times-of-an-eviction). A ban evicts in 6.4 ms and a hang-up in 5.6 ms. A hall of 2,000 real peer connections took 65 and 69 s to connect, eight at a time.

| Simultaneous leaves | First run: median, maximum | Second run |
| --- | --- | --- |
| 500 of 2,000 | 91, 148 ms | 171, 295 ms |
| 500 of 1,500, during a failover | 137, 231 ms | 119, 189 ms |
| The last 1,000 | 1,062, 1,557 ms | 314, 417 ms |

The second run paused 10 s before the last storm. So the slow case is probably LiveKit still announcing 1,000 departures to 1,000 participants, on the
connections that carry the leave message; it was not profiled. No member was evicted wrongly.

## Size

LiveKit's `protocol` module brings gRPC, Pion and CEL, and makes the gateway 42 MB before stripping. So it is a module and an executable of its own. Its flags are in the
main module, because `rollcall livekit --help` failed without that executable.

## Times of an eviction

| From | To the participant's eviction, median and maximum |
| --- | --- |
| The request for a ban | 6 ms, 14 ms |
| A connection with an old token at LiveKit's own port | 0.47 s, 0.50 s |
| 500 of 2,000 members' simultaneous leaves, also during a failover | 0.17 s, 0.30 s |
| The last 1,000 members' leaves | 0.31 s, 0.42 s; 1.1 s, 1.6 s just after the other 1,000 |

These are from LiveKit 1.13.11 on loopback, without tracks, by `go -C livekit test ./test -run '^$' -bench Eviction -benchtime 40x` on 3 cores of an AMD EPYC, and
the worse of two runs of `-run Hall -v -hall-size 2000` on 11.
