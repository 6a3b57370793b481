# When a sender rotates

## Problem

After a leave, a sender must stop using its key by `valid_until`, 13 to 14 s later. A rotation in a call
of 2,000 senders is 4 million deliveries. Three demands pull in different directions:

- 1,500 leaves over 10 s may cost 500,000 deliveries, so nearly all rotations must start after second 10.
- A link takes up to 4.5 s to fail over to a relay, and nobody can know that a failure has just begun, so a
  rotation should start 5 s before the deadline, at second 8 or 9.
- Under constant churn a device may use 30 KB/s, and a rotation is 220 KB.

## Deadline against a fixed window

`go test ./internal/keyring -run '^$' -bench Policy -benchtime 1x` runs 20 real rings in a modelled call of
2,000. The fixed windows are computed on the same leaves: rotate one window after the first leave, switch
one round trip later. Deliveries are those of one sender that stays.

| Policy | Storm: deliveries | Longest lockout | Churn for 2 min: deliveries | Longest lockout |
| --- | --- | --- | --- | --- |
| Window of 1 s | 11,695 | 1.1 s | 135,932 | 1.1 s |
| Window of 5 s | 1,747 | 5.1 s | 41,979 | 5.1 s |
| Deadline | 767 | 10.6 s | 29,922 | 13.7 s |

The storm figures flatter the windows, because the senders that leave also rotate before they go. For the
500 that stay, the deadline costs 383,000 deliveries and the 5 s window 874,000. Under churn the deadline is
only 1.4 times cheaper than the 5 s window, because its 5 s lead takes a third of the key's life. A
window's short lockout is worth having where it is cheap, so calls of up to 128 members rotate at once, and
so does any call after a ban.

On real processes, `leave-storm.json` (seed 3) took 249,500 deliveries, which is the floor, with a longest
lockout of 11.2 s and no violation. An earlier run of it, with profiling on and a load average of 117 on 32
cores, failed: processes stalled for seconds, P1, P3, P5 and P7 were reported, and it took 685,038.

Commit c68938c builds the 5 s window into the SDK. `leave-storm`, seed 7, one run each on 13 machines:

| Policy | Key deliveries | Lockout p50 / max | Bytes a second for each device | Server cores |
| --- | --- | --- | --- | --- |
| Window of 5 s | 2,828,779 | 4.2 / 5.1 s | 11,106 | 3.53 |
| Deadline | 352,321 | 6.2 / 10.8 s | 2,654 | 2.99 |

The window halves the lockout for eight times the deliveries, and misses the budget of 500,000. Neither it nor
single key messages were run on `peak`.

## What each rule is for

Each was removed or changed on purpose, and the named test failed.

| Change | Caught by |
| --- | --- |
| No `valid_until` check | The model test, and the scenario `lost-signalling` |
| No backdating of a removal | The model test, `delayed-ban` and `ban-while-detached` |
| Keys for stale members | The model test |
| No ratchet on a join | The model test, and three scenarios |
| Switch without delivery reports | `leave-during-relay-failover` and eleven others |
| A lead of 3 s instead of 5 s | `TestLargeCallOutlastsRelayFailoverAtAnyMoment` |
| No detection of a draining call | `TestLeaveStormIsBatched` |

The last two rows are the conflict above: no single lead passes both. So the lead is 5 s, and falls to
2.75 s only while a tenth of a call of over 128 senders has left and leaves keep arriving. The price: a relay
failover in the last seconds of such a mass hang-up can cost a receiver about 2 s of frames.

That lead was first 2.5 to 3.5 s, in every draining call. `broadcast` (10,000 devices, 100 senders) then had 22,315 violations of P5
on an overloaded generator. Postponing saves each device one key per sender, which is 6 KB there, so a call of few senders now keeps
the 5 s. With many senders the jitter was halved, to a lead of 2.75 to 3.25 s: the modelled storm went from 767 to 758 deliveries.
By calculation, a lead of 3.5 s would make every sender of `leave-storm` rotate twice, for about 550,000. On virtual time, one run of
`leave-storm` took the floor of 249,500, with a longest lockout of 10.9 s and no violation.

I suspected that a listener's work for each leave grew with the call. `BenchmarkListenerRosterChange` gives 0.4, 0.5 and 0.8 µs
for a leave and a join at 100, 1,000 and 10,000 members. No step depends on the size; the rise is probably cache misses.

## Corrections to the first design

- **Waiting for every member's server.** Under a join storm some report is always outstanding, and one dead
  server would slow every lockout for 35 s. A member without the current key loses nothing by a switch, so
  only the origins of its holders are awaited.
- **My first version of that had a bug.** An origin without holders was not asked for a report, but stayed
  marked as awaited. A joiner there then made it count, and the lockout in `join-during-rotation` took 9 to
  10 s instead of under 5.
- **Replacing a pending generation is not always safe.** If the current one expires just after the
  replacement, the new key has no time to travel. In that case the sender switches to the pending generation
  first, and then rotates.
- **A member missing from a resume snapshot may have been banned**, so its confirmation is backdated too.
- **A restarted server may state older confirmations than before.** Taking them at face value would mute
  the call, so a generation's confirmation only falls when it gains a holder.
- **An idle receiver can fall behind any look-ahead bound.** A generation is therefore retired at step 128.
- **Urgent reports up to 1,024 members**, not only after bans: otherwise a ban that finds an unreported pending
  generation waits up to 5 s for it.

## Rotations that bunch

Under churn a sender rotates 9 s after a leave, so the senders drift together: in `peak`, most rotate within 3 of every 9 s, and the slowest joins fall into those
seconds. I tried keeping each sender to a fixed period instead, with 34 real rings under one leave a second, over 12 seeds. An even spread has 4 rotations in any second.

| Policy | Most rotations in one second, mean | Deliveries |
| --- | --- | --- |
| Follow the leaves (kept) | 15.9 | 769,000 |
| A period of 8.5 s, unless a leave forces an earlier rotation | 11.8 | 792,000 |
| A period of 8 s | 10.5 | 821,000, which exceeds the traffic budget |

A removal's confirmation is up to 1 s old, so many periods are cut short anyway. A quarter did not justify changing both SDKs without runs of `peak` to judge it.
A phase that is fixed for each ring was flatter in a simpler model, but would rotate before a leave storm is recognised.

## Sooner where it is cheap

A call of 2,000 with 40 senders had the lockout of 2,000 senders, for 2% of the cost. Up to 200,000 pairs, a sender now rotates at the first leave. That alone is not enough:
a device vanishes every 4 s and is awaited for 9, so the reports nearly always wait. With up to 128 senders, the switch therefore also happens without reports, once the key has had the 4.75 s that a deadline would
have left it, and every origin's confirmation is recent. A leaver then waits for at most two such deliveries.

2,000 devices with 40 senders, a mean stay of 1,200 s, 15% vanishing and 4 kicks, simulated, one run each:

| Policy | Leave to lockout p50 / p99, s | Longest after a kick, s | Key deliveries | Bytes a second for each device |
| --- | --- | --- | --- | --- |
| At the deadline | 11.6 / 13.7 | 8.7 | 1.12 million | 602 |
| At the first leave, with the early switch | 8.3 / 11.5 | 6.3 | 1.78 million | 732 |
| And an interim generation (kept) | 8.3 / 9.9 | 6.9 | 1.81 million | 793 |

I had overlooked kicks. Each replaced the pending generation, which restarted the 4.75 s for those who had left before. Delaying the kick's rotation instead would leave it under 4.75 s before its own deadline.
So the replaced generation stays, as a third one, and becomes current on time. `moderated-hall` then had a p99 of 9.9 s on separate machines. A listener of release 0.3 in such a call gets 60% more keys from the new senders.

## Not solved

A device whose home server is down cannot distribute a key. If a large call's deadline falls into the
outage, that sender is muted until it resumes. Rotating to a key that nobody has would turn those withheld
frames into undecryptable ones and hide the muting from the user, so the ring does not.

That holds once its server has been silent for 6 s. A rotation that is due earlier is drawn, and becomes current at the deadline although it was never delivered.
The [test](../../../test/known-issues/rotation-falls-into-an-outage) shows that case.

A [slow receiver](../../../test/known-issues/key-arrives-after-its-switch) could have 6.75 s instead of 4.75. I tried a lead and a period of 7 s in the modelled call of 2,000: churn took 36,804 deliveries
instead of 29,830, and a device 34 KB/s against the budget of 27. The storm took 823 instead of 758. It was not kept, since no lead helps a receiver that needs over 7 s.

## The date of a leave

`leave-storm` took 439,000 to 502,000 deliveries, and 388,000 to 428,000 with release 0.3. I looked for a change of the policy, and the storm's rules had none. A trace of each rotation showed a cliff instead.
A removal's confirmation was the last renewal before the leave, which is up to 1 s old, and a sender takes the least of all. Its key thus expired about 13.2 s after the first leave, and its deadline of 2.75 to 3.25 s before that fell
on the storm's last leaves. Each 100 ms by which the renewals are older makes a fifth of the senders rotate twice. I did not trace release 0.3, so which shift made the difference is unknown.

A server now sends, ahead of a leave in a large call, the renewal that its previous finalisation skipped. That is at most a tick old, and no receiver can tell it from a delayed one.

| 1,500 of 2,000 leave in 10 s, 4 s after the fill; three runs in turns on 32 cores | Before | After |
| --- | --- | --- |
| Key deliveries, less the fill's 3,998,000. The floor is 249,500 | 249,500; 354,943; 381,556 | 249,500 in each |
| Leave to lockout, p99 s | 12.8, 12.2, 12.2 | 12.9, 12.8, 12.8 |

I expected calls under churn to rotate a tenth less often too. A fifth of `address` had 0.8% fewer deliveries in the simulation.
A renewal dated at the leave's own finalisation was rejected: it would vouch for a lease that has just fired. A shorter lead would have taken the time from a link's failover.
