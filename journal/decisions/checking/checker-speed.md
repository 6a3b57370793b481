# Checking a call of 20,000 on 100 servers under faults

## Problem

Two runs of `address-faults` on separate machines ended because the checker was over 100 s behind. One goroutine applies all records of a split call.

`BenchmarkAddressFaults` in `internal/bench/driver` reproduces that without servers. It takes the scenario's script and faults, encodes the 49 million records that a correct federation would
cause, and times their merge. A variant omits 1% of the roster changes and keys, which gives 2 million violations. Each prints a digest of its report.

## Cause

A change reaches 100 servers one at a time. In each of those 100 states, the checker compared every server that had the member with every one that lacked it, if the difference was over 10 s old or near a heal.
During the cut and for 10 s after it, that is true of every change: up to 170,000 pairs for one leave, while 15,000 devices hang up.

## Decision

The rules are unchanged. Necessary conditions select the pairs that they see: both states are old enough, and the path is settled or connected, which is one intersection of two bit sets for each server.
The search for a heal's figure ends at the first pair that extends it. A state now costs time in proportion to the number of servers.

| One run each, on a loaded machine | CPU seconds for 195 s | Greatest lag, s |
| --- | --- | --- |
| Before | 158 | 71 |
| After | 77 | 9.5 |
| Before, with omissions | 177 | 76 |
| After, with omissions | 84 | 11 |
| 2,000 devices, before and after | 13.2 and 2.4 | 2.2 and 0 |

All digests are equal before and after. `TestPairFiltersChangeNoVerdictAndNoFigure` compares the selection with all pairs in 5,000 random states, and so catches a rule that outgrows a filter.

What is left is linear, and mostly cache misses: 22 s for keys, 20 s for the servers' changes, 12 s for frames and 8 s for decoding.
The benchmark overstates the frames, whose list of settled members it rebuilds 100 times a second, and it has no bucket records.

## Rejected

| Option | Why |
| --- | --- |
| Huge pages for the checker's heap | I expected address translation to be much of the misses. It gave 71 s instead of 77. |
| Checking only the view that changes | It judges each other view later, with later knowledge of the member, so equal verdicts are hard to show. It would save at most 12 s. |
| Several goroutines | Keys, frames and joins depend on each other's order, so they need a barrier at each join and leave. |
| A longer queue | The final comparison waits for the checker, so servers would get more time to converge. |

The model is not an exact federation: without omissions it has 739 violations, which were not traced.
