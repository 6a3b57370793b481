# Review of the checker's excuses

A model that wrote none of the checker read all its rules, the simulation's waivers and the driver against the [promises](../../../docs/promises.md).
Five planted faults passed, and [now fail](../../bugs/tests/excuses-beyond-their-cases.md).

## What remains, and what grants it

| Excuse | Grant |
| --- | --- |
| A server is down, or two are not connected, or a device is not attached | The terms *up*, *connected* and *attached* |
| 10 s after a start, a resumption, an attachment, a new or changed path, or the end of a cap. A run of short pauses renews it | The allowance |
| Within it, an addition that repeats a third server, or what the device's server showed 5 s before | The allowance. P3 requires agreement with that third server |
| A server waits for its mirrors | The first of the two excused cases |
| A rejoin after a disk loss and an outage of over 12 s, also if the disk was one voter's | The second. Only a lost majority or a fault of the whole server is an outage, so P8 stands |
| An event, or a server's entry, of which every copy may be lost. That includes a ban whose server and write quorum lost their disks | P1: "while one other copy survives" |
| A receipt without `is_mirrored` while too few mirrors are settled | P1, and the allowance |
| A device with a gap of 15 s, until it has been back for 10 s | P6's condition, and the allowance of an attachment |
| A device that cannot reach its server 5 s after a restart or pause, even if its gap stays under 15 s | P6's second sentence. The first holds "while its home server is up" |
| A server without users in the room is not compared | P3: "servers in a room" |
| A join or rejoin that an overloaded server sheds | The term *overloaded* |
| A join whose server reaches no server of the room | P5: "their servers are connected" |
| A ban's sighting beside a cut-off home server binds only connected senders | P4's sentence on bans. The home server has recorded no leave |
| Keys that are missing, and frames that are withheld, across a cap | P5: "Keys need bandwidth" |
| A frame that takes over 5 s, or an early frame of a new speaker whose key does | The term on frames, and P5's sentence on listeners |
| A frame that arrives after its sender's ban was requested | P1: a restriction "takes effect at once". See below |
| The devices of a lost node, for 10 s. A wiped node is no voter | P8 |
| Requests of two moderators within 1 s may have either result, if all receivers agree | No promise orders them |
| A page lists a member that the device's roster still has | It adds nothing. `departed_member_kept` judges that roster |

Three of these rest on an estimate, since a client cannot see the fact:

- An overload is inferred from the plan. A server with a load of 500 that admits others can shed one device until the run ends or that device departs.
- A wiped node has 10 s to vote again. If another node is lost within them, the server counts as down until that one returns.
- The roster of a server whose stream is broken is unknown for up to 10 s. Its devices are still judged.

`knownFailures` is no excuse of the checker, which reports the violation. It let two seeds break three rules at any time. Seed 14's returned member is [since fixed](../../bugs/memberships/wiped-peer-lists-a-lost-leaver.md), but it [may have a ghost](seed-campaign.md#a-second-failure-of-seed-14), and
seed 8 [may break two rules in 2 s](seed-campaign.md#seed-8-without-its-bound).

## The floor of the town hall

The driver's delay of 5 s before it takes the floor was removed again, and `town-hall` ran on real processes: 6 of `P5.frame_undecryptable`, all for one frame.
A cut had kept the floor from that speaker until the end of its speech. It sent its only frame 0.2 ms before the moderator's `TakeFloor`, and the receivers gave it up 1 s later for its sender's role.
A receiver cannot date a frame. So for a frame in transit, P1's "at once" and P5's dating by its sending conflict, and the product follows P1, as for a ban. No promise says which wins, so it is [an open bug](../../../test/known-issues/floor-ends-before-a-frame-arrives).

My first guess was that a partition of third servers blocks `GiveFloor`, since seven speeches never began. The moderator's server was among those cut off.

## Other changes

| Change | Result |
| --- | --- |
| The filters of disagreements | Each is a necessary condition of the rule. The comparison with all pairs now also has 70 servers, for bit sets of two words |
| A device's silent members are judged once for each interval | It skips only times at which the device had no roster, or the ordinary rules applied |
| `TestMembershipThatSurvivesALongWipeIsProtectedAgain` | It had lost its boundary at 50.999 s, which is back |
| `TestAcknowledgedJoinSurvivesPowerLoss` | It waits 5 ms more for the receipt, and so crashes up to 5 ms later after it. The simulation's power losses also cover that |
| `TestTLSInputIsReleasedBetweenFrames` | Deleted with its code |
| Two former expected failures | They moved to the regular tests with the same assertions |
| The other changed tests of Go | As strict or stricter, or changed only for a lock or a signature |

## A rule that was tried and withdrawn

I first protected every device for 15 s from its last keep-alive, through a restart too. Seeds 3 and 12 of `TestCrashLoopSchedules` then broke `wrongful_leave`, and seed 810026 `rejoin_after_short_outage`.
Their leases fired 9 s after a start, and 12 to 14 s after the last keep-alive. None of the three devices returned within 15 s, so no reading of P6 protects them.
One that misses the 5 s, and returns between the end of that grace and the end of its 15 s, would lose its membership. P6 promises it nothing, since its server was not up throughout.

## Leads

- A scenario does not report a floor that never reaches a connected speaker, or an `Update` that is never answered. No promise bounds either.
- `unsaved_success` judges only bans. A scenario's `TakeFloor` could have it too.
- For P9, a revocation that a peer has applied is no copy, since no stream shows it.
- A frame under the keys of an earlier membership counts as withheld, and only real decryptions judge it for P4.
