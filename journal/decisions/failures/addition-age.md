# An addition's age is judged once, at its write

**Problem.** A renewal could be 5 s old when it admitted an entry, and publication had another 3 s for streams or 4 s for devices. A run of `city-cut` added members 5.1 to 5.4 s after their leaves.
A first roster had no date at all: it listed whatever the server showed, however far that was behind the origin. The [bug](../../bugs/overload/outdated-additions.md) lists the cases.

**Invariant.** Each origin's part of a roster has one date, up to which it has all leaves of that origin. A reader gains a member only while that date is under 5 s old, and never loses one because of it.
The rules are in the [core's reference](../../../internal/core/README.md#the-age-of-an-addition).

The date existed already: the last first-hand renewal that covered the room, which a failover inherits for the entries' TTL. So no entry, batch or stored row has a new field for it.

| Option, by reasoning | Result |
| --- | --- |
| The edge omits an outdated member from the write | This was the first plan. A snapshot after a resume on another node would then remove members that the device has (P6), and that node cannot know which those are. It also needs held keys and a version for each device and origin |
| The whole write waits | A third server's delay would stop local members' keys (P5) |
| The core hides an origin that is 5 s old | A connected server can be that late, and its members must stay (P6) |
| Admission and publication share the 5 s, as 3 s and 2 s | First rosters stay undated, and a round trip of 3 s admits nobody |
| **The write states the age, and the SDK holds the member** | The SDKs held the additions of late frames already, with their keys. The sum includes the real transit, so it needs no margin |
| A stream ends at an outdated addition, as it did after a slow commit | One late peer would end every stream again and again. It now ends only if a repeated addition is outdated by the server's or the reader's own delay |

## Cuts

P3 also requires that a reader agrees with its server within 10 s, and the server shows a cut-off peer's members for 35 s. So the evidence is waived for a peer that is cut off, after the reader has waited for a new link.
A reader that begins after a heal meets that link. One that began earlier [can still miss it](../../../test/known-issues/leaver-listed-after-a-heal), and so can an API read at a round trip of over about 250 ms.

The first definition gave each new link 2 s before its peer counted as cut off. A crash loop then never did, and a device lacked a member for over 10 s (seed 16 of `TestCrashLoopSchedules`). Now only a renewal counts, until a link has carried one.

The second took the link's latest round trip, and asked whether a message was waiting at that tick. A burst of updates on a link of 4 to 8 KB/s defeated both: its queue raised the round trip to 20 s, and the lane was idle between two
messages. Joiners added leavers up to 19 s late (`TestJoinerBehindAThinLinkGetsNoLeaver`). The window's base round trip failed too, since its probe waits behind events. A link now has its least round trip, and any event ends its silence.
So a link whose path later slows to over 4 s each way is taken for a backlog, and its members stay held.

A device's wait first counted from its attachment. Behind a slow core it then outlasted the 10 s from its request, so it counts from the `Join`.

A peer whose renewals wait in a queue is not cut off, unlike [one whose own commits delay them](../../bugs/overload/slow-peer-commits-hold-members.md). Its members stay held for as long as that lasts: a joiner then lacks live members, whose keys it could not get anyway, and gains no leaver.

## Checks

`TestAdditionAgeSchedules` delays a server's replication, disks and devices, with and without the loss of its leader. Without the ages in frames, 5 of its 16 seeds fail, and so do 5 without the API's check. The 200 seeds from 4500100 passed.
The checker no longer excuses a device's addition because its server showed the member, except within a path's allowance.

## What stays

The edge still delays a whole write that adds a member from a replica of over 4 s. It is the only protection of an SDK of release 0.4, which ignores the ages. Admission keeps its own limit of 5 s, since an entry
that is shown gets forwarded and compared.

## Costs

- During a cut, a joiner gets the unreachable server's members after 5 s, which takes one more write, and `GetRoster` and a new stream answer after 2 s.
- A write with a member or a confirmation compares one date for each origin, and has 8 to 10 more bytes for each that is over 1 s old. With 16 origins that took 197 to 223 ns and no allocation, in three runs of a microbenchmark on a busy machine. The event loop reads one date for each addition while a stream is open.
