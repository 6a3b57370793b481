# Endings and old copies

A tester showed three ways in which an old copy of a server undid a saved restriction. The options were compared by reasoning, not built.

## Links and admissions

A backup or a stale mirror has the right, and only the log can end it. So the record of an ending must outlast the right.

| Option | Verdict |
| --- | --- |
| Keep a revoked link's row for its original lifetime | Rejected. A room could hold a year's revoked links, which count toward its limit and are all read by a listing. They also name their creator. |
| Keep the revocation in the log, without a row | Rejected. A late replay of a lost branch could still create the row again. |
| A tombstone for each deleted link, stored and logged | Chosen. It also covers a link that a wrong wall clock has ended, and needs no case for each cause. |

The tombstone is a `GuestLinkRecord` without a creator, so release 0.4 replays it as a revoked link and sweeps it.

## A standby

A process that restarts in a cut has the same inputs whether or not another copy has served meanwhile. Only prior knowledge of that copy can decide, and the guide's procedure lists it in the directory.

| Option | Verdict |
| --- | --- |
| Every start needs a read quorum | Rejected. No cut-off server could restart, and none whose only peer is down. |
| Trust a marker only after a short downtime | Rejected. The tester's standby served and stopped within seconds. |
| Distrust it if the directory lists other addresses for a server of one node | Chosen, [unless all are its own](../../bugs/recovery/dual-stack-server-waits-in-a-cut.md). |

The addresses of a server of several nodes do not show whether one is a standby's, so the guide has its operator delete the data of the site that has stopped.

## Suspensions

A run serves only after it has heard a read quorum, so it knows every saved rule, unless the operator has accepted a loss. A reinstatement may lift a suspension that its writer did not know in two cases:

- A write quorum had it when it was answered. The store then marks it, and every later run knows it.
- It follows a restore, and a read quorum had records of its run. The original can then save nothing without learning of that run. `acknowledged_log_depth` records this.

The first plan dropped the second case. That would have failed `TestDecisionAfterAnAcceptedLossOutlastsTheLostOnes`, whose server differs from a rehearsal's copy in exactly that acknowledgement.

[K26](../../bugs/recovery/lost-suspension-undoes-a-reinstatement.md) stayed open at first, since the first mark was not logged. A logged one would have to lift only the suspensions whose own writer did not know it,
and a merged rule does not keep that for each suspension. It errs toward the suspension.
