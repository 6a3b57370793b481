# Review of the request window

A model that wrote none of the changes read the edges' queues, the priority of late peers and the limit on a commit, and ran real processes on three cores.

## Found

- [A starved server refused a moderator's connections](../../bugs/overload/moderator-waits-among-joiners.md). Fixed.
- [One edge could withhold the others' acknowledgements](../../bugs/overload/acknowledgements-delayed-without-end.md). Fixed.
- [A flooding peer stops the joins of a starved server](../../../test/known-issues/flooding-peer-stops-joins/README.md). Open.
- The checker excused a shed join or rejoin until its receipt, although its roster can come seconds earlier. Of 20 planted faults of an admitted rejoiner, it missed 8: missing keys, withheld frames and a
  member missing from the device's roster. The first roster now ends the excuse, and `TestShedRejoinExcusesNoAdmittedMember` has all 20.

On real processes, none of 20 joiners entered an unrelated room in 16 s of the flood, also with the code from before the window. Without the flood all did.

## Changed tests

Of six mutations, the replacements of `TestNewJoinsAreShedWhileAnEdgesInputsStayLate` and `TestJoinsAreNotShedBeforeTheAdoptionDeadline` missed two: no test of the edge required that waiting requests make it report an overload.
`TestCoreIsToldOfTheOverloadWhileRequestsWait` now does. `TestResumeWithoutAnEarlyAnswerAdoptsItsRoom` lost only the setup of a detector that no longer exists.
Two behaviours did change. During an adoption, joins are shed after 5 s instead of never before its deadline, and the overload is reported after 1 s. A leader sheds no join of a follower of release 0.4 for its own delay.

## Restrictions behind a peer's updates

The receiver had a tenth of a core against about 2,200 updates a second. The times run from the answer that the restriction is in force, which took up to 3.1 s where it was noted.

| Restriction | Count | Slowest |
| --- | --- | --- |
| Silence | 10 | The last frame decrypted after 1.6 s (P9: 10 s) |
| Kick | 10 | The last frame decrypted after 6.8 s (P4: 15 s) |
| Lock | 5 | The receiver showed it after 4.4 s. Joiners were shed meanwhile, so their refusal was not seen |

## Other violations seen

- 2,250 rejoins on 0.12 cores, with four bans or removals a second: no removed device stayed, and the longest lockout was 12.9 s. The server closed its link as silent for 4 s, and joins and leaves reached its peer late.
  Four devices then added a member who had been removed up to 9 s before, and one kept a leaver. A hang-up took up to 19.9 s.
- A flood of updates through a follower of release 0.4, with a failover and a peer on a tenth of a core: that peer had late joins, leaves and keys, and removed 7 silent devices late, the first after 36 s (P2). The longest lockout was 13.6 s.

These are of the kind that the known issues list for a starved server that is behind on a peer. Their causes were not traced.

## Leads

- A starved process closes a link as silent while its peer sends. The timer allows for a stall of its own goroutine, but not of the link's reader.
- A starved process can see a shortage of packets on loopback, and then names packets as the cause of its refusals.
- With a starved mirror in the write quorum, restrictions stayed unsaved for over 25 s of a flood. That run preceded the pacing for lagging mirrors.
- The web SDK, the SDKs of release 0.4, moves and TLS were not run.
