# The reproductions, after the fixes to restrictions, backlogs and SDKs

Models that wrote none of the product have 174 scripts on real processes, of which 81 failed at release 0.4. All ran on one machine of 32 cores that other work kept at a load of 40 to 90, so no duration here is a figure.

## Those that failed

Of the 67 on rights, the operator's tools and the clients, 61 pass at 9e7a8193. Five stop because they expect a success for a restriction in a cut; copies that accept the unsaved answer pass, and the project's tests have their cases. One needs release 0.3, and passes with 0.4 in its place.

The 14 on overload and failover ran once each at b4bd4307, on 8 cores:

| Case | Result |
| --- | --- |
| A ban behind a backlog; live members behind one; slow disks | Pass. The lockout took 5.5 s |
| A paused follower; a key link's drain, with its variant | Pass |
| Waiting joiners; a restarted node's devices | Pass |
| A storm of 15,400 rejoins on a starved leader | It drains, which is all that its script asks. **From 61 to 98 s it had 3 ghosts, 53 wrongful leaves, 51 missing rejoins, 5,667 missing members, 4 disagreements and 44,063 violations of P5.** The generator lagged by 573 ms at p99 |
| Keep-alives behind those joins | **Fails: 10 wrongful leaves and missing rejoins**, 4,976 missing members, 11 disagreements and 29,179 violations of P5. The generator lagged by 1,040 ms |
| An entering server after a crash; leavers after a failover; joiners on a starved node; a restart with a silent device; a disk loss under a packet limit | Fail, as their expected-failure tests do |

The ghosts and the wrongful leaves are not traced. A resume that waits behind joins is one known cause of the latter.
An earlier run of the key link's variant, on four shared cores, had 10 violations of P5 and a generator that lagged by 3.5 s, so its script gave no verdict.

## Those that passed

Two of the 93 stop at the unsaved answer, and are ported. The others passed at d7decaca or df94069c. In a later round, two failed, and both also fail in release 0.4 under load:

| Case | This release | Release 0.4 |
| --- | --- | --- |
| A first join among many past members, limit 10 s | 13.1 and 13.7 s under load; 9.04 s with less | 11.7 s; 9.10 s |
| A packet limit that the server barely fits | Failed 2 of 10 runs. In one, 5 of 557,076 frames did not decrypt | Failed 2 of 6 |
