# The retirement of stolen keys

**Problem.** Every listed key verifies events, so the thief of a rotated key could lift a ban for ever. [The first attempt](../../bugs/directory/retired-key-signs-events.md) retired a key at each rotation, and lost acknowledged bans with no thief.

**Invariant.** Once a room has a server's retirement of a key, a control event of that server under that key or an earlier one counts only if a retirement of that key descends from it.
A retirement counts only if the authority has reported the theft of that key.

| Question | Chosen | Rejected, by reasoning unless a test is named |
| --- | --- | --- |
| Who decides? | The authority, by `last_stolen_key` in the directory. It outlasts any disk loss of the server, and reaches all its nodes. | Each rotation. An admin request, which needs a mirrored record of its own. |
| Who writes it? | The server, under its new key. | Any server, with a certificate of the authority. If one retirement suffices to keep an event, the thief's helper writes one. If all must, it erases the server's history. |
| Which keys? | The one that the event names and all earlier ones, so a room has one state key for each server. | One event for each key, as in the first attempt. All keys before the signing key: one report would then cover each later rotation. |
| Who checks the report? | The receiver, with the signature, against its directory. It stores no unreported retirement, and gets it again later. Reports only grow, also through `replace-authority`, so the order of arrival does not matter. | Nobody, as at first: after a plain rotation a backdated retirement lifted a ban (`TestRetirementWithoutATheftReportLiftsNoBan`). An auth rule: its verdict is final, and would depend on the directory's version. The authority's signature in the event: a new authority would have to trust the old key, which may be stolen, or revive every retired key. |
| Which key is later? | The directory's order. It is stable under one authority, so a graph snapshot names that authority. | A signature by both keys: the old one may be lost, and a thief of two could retire either. A number in the event: the thief chooses it. |
| Which rooms? | Those of version 3 too, since only servers that support version 4 are listed by then. | An upgrade first. It needs a joined sender, which a room that the server has left lacks, and it changes how users enter. |
| When? | At the room's load, before the peers' events arrive, which may be the thief's. With evidence of a disk loss, after one participant has returned the lost events. | Without that wait, the backup case of `TestRetirementWaitsForLostEvents` lost a ban. With a wait for every server, one that was cut off kept the key valid, and the same test failed. |

The thief can exceed the origin's quota or its limit of heads, which removes that origin's events from the graph or from the resolution. A stored retirement stays in both.

**Cost.** A node of the graph has 104 bytes instead of 96, and each stored graph snapshot is taken again once. [What the thief signs first](../../../test/known-issues/stolen-key-before-its-retirement) remains a limit, and so does a backdated retirement after a report.
Until every server has installed a new authority, they can disagree on a retirement under a key that the thief of the old authority had listed.
