# Leaves that are lost with a disk

**Problem.** A server commits a leave while no mirror is reachable, and then loses its disk or is rolled back.
The [audit](../checking/promise-audit.md) left five such cases as known limits. Scripted tests
(`internal/simulation/lost_leaves_test.go`) reproduced three, and the multi-disk schedules a fourth.

## What no design can do

Each row has two executions in which every participant that can act has the same state and gets the same messages.

| One execution | The other | Conflict |
| --- | --- | --- |
| At time t, server A and its only device d are cut off from everyone. A removes d. A is rolled back to t, and everything heals. | A loses power at t, and starts at the same later time. | P4 forbids keys for d in the first. P5 and P6 demand them in the second. |
| A is cut off, bans a user, and is rolled back to before the ban. | Nobody asked for a ban. | The user must be refused in the first, and admitted in the second. |
| A and one mirror are wiped. The other mirror, which is unreachable, has a ban. | It has none. | Serving is wrong in the first. Waiting exceeds the catch-up allowance in both. |
| A is cut off at t, removes d 20 s later, and is wiped. | A loses power at t, and is wiped. | The mirrors hold the same log, so none can prove it complete. P4 ends d's membership in the first, and so in both. |
| B has lost A's leave, C never had it, and A is down. A device of B reports it. | The device lies. | Believing it lets a device hide another server's members. A [later fix](../../bugs/memberships/lost-leave-of-a-peer.md) needs no report. |

The first row needs no unreachable mirror after the start, and a moderator can remove d a millisecond after t. So P4
in every execution means ending every membership at every start, and P6 would then hold in no restart at all. The
question is where to draw the line.

## Options

| Option | Outcome |
| --- | --- |
| End every old membership at every start | Not built; see above. |
| End them after every wipe or detected rollback | Not built. A wipe of 5 s would make all devices rejoin, and all their calls rotate, although no lease can have fired. |
| Show no leave before a mirror has it | Not built. The leaves that get lost are those committed without a mirror, and P2 does not let them wait. |
| Judge by the server's last renewal, which a peer returns | Not built. The device may have been silent for 19 s by then. |
| Mirror a final record at a clean shutdown, as proof of a complete log | Not built. Another run may have started from that disk while cut off, and fired every lease. |
| Also mirror other servers' leaves | Not built. It multiplies mirror traffic by the room's servers, and with three servers the one that missed the leave is the mirror. |
| The device states how long it was unconfirmed, and a mirror must verify the disk | Built (d36825f), and reverted by the [audit](../checking/promise-audit.md). It broke P6 without any disk loss: after every outage of 12 to 16 s or more of a server that is alone, or whose mirrors do not answer. |
| **The same, but only evidence of a loss ends a membership** | Chosen. An undetectable rollback can then break P4, which the checker reports. |

## The design

1. A membership of an earlier run is **unconfirmed** until its device resumes. It is listed under an origin that has no
   confirmation, so senders treat it like a member behind a cut. The path for short outages used to confirm it: in the test, a
   leaver decrypted a frame 15 s after its hang-up.
2. The resume confirms it, unless the device had no confirmation in the 16 s before the start and the server has evidence of a
   loss: no database, a restored backup, or an own event that only a mirror or a peer has. The device then rejoins. It is muted by
   then anyway, so this costs one leave and one join. The server waits up to 8 s for a mirror with a complete copy.
3. A device ignores a membership whose leave it saw.
4. A restored backup waits for a mirror, like a lost database. It is the one rollback that the server can know of by itself.
5. A wiped server with a wiped mirror goes on waiting for the other one. The checker now expects that.

A device that lies about its confirmation gains nothing, since whoever may resume on that disk may also join on it.

P4 can still break when no copy and no witness of a leave is reachable, and either the leave came within 16 s of the device's
last confirmation and the server was back by then, or the disk was rolled back to a copy that has all that its reachable mirrors and peers have.

## Review of the two open cases

A model developer who had not written the arguments above tried to refute them, for a snapshot as new as the cut and for a disk loss with a short outage.

They hold for the *device*. In the execution without a removal, P6 puts it back in the call, by a resume or by an automatic rejoin. So it gets keys in the other one too, whatever the server does. They do not
always hold for the *membership*, in which P4 is stated:

| Option | Outcome |
| --- | --- |
| After any known loss, end every membership | Built. The short outage's test passes, but the removed device has rejoined and decrypts at each of the test's 80 checks. `TestRandomSchedules` then breaks P6 in 5 of 40 seeds. Reverted. |
| Delay an unmirrored receipt until the removed device can no longer prove its lease | Not built. The device rejoins in the same way, a kick on an isolated server takes up to 20 s to answer, and a removal that only a roster showed is still revived. |
| While no mirror is reachable, hide a silent device instead of recording its leave | Not built. It covers no moderator's removal, and a device whose lease fired may rejoin anyway. |
| Keep the log's position outside the data directory | Not built. It shows the rollback of one volume without a reboot, and a missing or moved marker would make a plain start wait for every mirror. |
| End every membership after a known loss, unless a mirror saw the last run close its link | Not built. A power loss is as silent as a cut, so that breaks P6 too, and the device still rejoins. |
| Give each device the log's position, and take a resume from a later position as evidence of a rollback | Not built. It needs a change in both SDKs, and helps only if another device stayed connected and resumes before the departed one. |

The review found one case in which a copy survives and the device got back in all the same. That is [fixed](../../bugs/memberships/reported-removal-undone-by-a-rejoin.md).

A second review, by reasoning, found one more witness of the short outage's removal: the moderator's program, whose receipt has `is_mirrored` false. An SDK could repeat the request until it is mirrored. That was not built, because
the program may have exited, the device has keys until the repetition, and that would also end a later join.

## Wrong guesses

| Guess | Counterexample |
| --- | --- |
| A mirror's first inventory says whether its copy is complete. | In two random schedules, a mirror that restarted with the owner withheld its mark, and never sent it once a push had arrived. Devices rejoined after a plain restart. |
| A mirror with a complete copy can clear the disk alone. | It may have been cut off before the copy was made, while a server of the room was not. The resume now waits for the catch-up from peers, which devices wait for anyway. |
| A peer's evidence can stay in memory. | Storing the returned events destroys it, so a crash before the leases fired revived a membership. The disk now keeps a mark. |
| The server and the checker can use the same 15 s. | One schedule fell between them. The server dates a first frame by the start of its handshake, so it sees a slightly greater age. |
| A delta can move a member to its real origin. | Both SDKs ignore the origin in an update. The server sends a second snapshot, which earlier SDKs accept too. At first it sent one for each late resume; they now share one. |
