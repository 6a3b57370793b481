# Review of the age of an addition

A model that wrote none of [this change](../failures/addition-age.md) read it and tried to break it for about 25 minutes.

## Faults

| Fault | Evidence |
| --- | --- |
| [A move or a reconnection began a joiner's wait again](../../bugs/memberships/moved-joiner-lacks-cut-off-members.md). Fixed | Server processes with 5,400 devices, three nodes, and joins 14 s into a peer's isolation: 52 violations before the fix, none after |
| [A peer's slow commits kept its members held](../../bugs/overload/slow-peer-commits-hold-members.md). Fixed | The simulation only |
| [A joiner lacks a peer's members while its server is behind](../../../test/known-issues/joiner-on-a-server-that-is-behind). Open | The simulation only |
| The changelog had no upgrade step for the new failure of `GetRoster`. Added | Reading |

The first guess for the first fault, a message that stays half received on a lost link, was wrong. Three runs with server processes missed it, probably because their leader moved few joiners during the cut,
or because a joiner in the first 11 s of a cut sends extra keep-alives.

Two runs shared their cores with a compiler, which stalled the generator for 2 to 3 s. They had 65 violations of `P3.rosters_disagree` before the fix, and 34 after its first version, which covered only moves. The latter were not traced.
That run had reconnections too, and the members came with the second keep-alive, after 8 s. The final fix covers reconnections, and ends the wait with a write.

## Attempts that failed

| Attempt | Result |
| --- | --- |
| An fsync of 1 to 2 s on either server or both, at round trips of 40 and 900 ms | A joiner gets the peer's members with its own server's, and `GetRoster` answers within 3 s |
| A peer's restart 35 s before its cut, with joiners on three nodes | Each has the members within 8 s |
| A one-way cut of a server of release 0.4 for 26 s, with churn, on server processes | No violation in one run |
| A stream's wait of 2 s, with a commit, exceeds its reader's timeout | By reading: both SDKs allow the first response at least 5 s |
| A lobby's first key reaches a member that the first snapshot holds | By reading: the ring treats that member as departed |
| The SDKs hold different members | By reading: their rules are the same |
| The checker's rule for a device's ghost | It is stricter than before, and its new test has both sides of the boundary |

## Leads that were not tried

- A lobby's preview states no ages, so it can list a leaver or an unproven member. A summary's count includes held members.
- A leader of release 0.4 states no `is_cut_off`, so a joiner on an upgraded follower should lack a cut-off peer's members until they expire.
- A first `Join` that is repeated over 8 s after the request gets a cut-off peer's members over 10 s after it.
- Streams require evidence of 4.5 s and devices of 5 s. In one schedule with slow cores, a device had a member that its server's stream never listed.
- Guests, clock skew, and SDKs and nodes of release 0.4 had no runs of their own.

With an fsync of 2 s and three updates a second, the joiner was not admitted within 25 s. The code before this change did the same.
