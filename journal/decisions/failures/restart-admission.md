# Joins, handshakes and keys after a restart

## Problem

In `peak-faults`, a server of 17,600 devices was ready 4.9 and 5.5 s after its start. Its catch-up ran into the timeout of 2 s, and its core once stalled for 1.4 s behind runnable handshakes.
Admission had three special cases to keep joins from passing the resumes.

## Expected resumes

The core now tells each edge how many memberships are absent. Those, and the resumes that wait for the core, count as time at 8 packets each, and a join needs that time and the pace to be under 0.5 s.
A few vanished devices thus hold nobody. This replaces the cases for missing rosters and unanswered resumes. The overload notice after 7 s replaces the one for a join that had waited for its connection.
Only the short hint before the rosters remains, for P6.

## Threads for the catch-up

A key exchange now holds a semaphore while it computes. Until the server is ready it has a quarter of the threads, and then all. This is a wiped server of about 7,700 devices with 4 threads on 1.5 cores, both variants side by side.

| Seed | Ready after, s: without; with | Last resume, s: without; with |
| --- | --- | --- |
| 550 | 3.6; 2.5 | 7.8; 8.1 |
| 551 | 2.8; 2.3 | 8.5; 8.9 |
| 552 | 3.5; 2.7 | 8.3; 9.2 |

With 4 peers and an intact disk the catch-up is short, and one pair showed no difference. On separate machines the next `peak-faults` was ready after 2.3 s, with other changes too.

**Keeping half of the threads for good** shortened the backlog, but ended the resumes about 2 s later in two pairs, on a host with a load average of 100. Calls stop waiting for their devices after 5 s and rotate, and every later
resume competes with those keys. So an early resume is worth more than a short backlog.

Queued writes were made by one goroutine, which manages about 25,000 a second. Up to half of the threads now share them. That was not timed alone.

## Resumes before keys

`busy-hour-small-crash` under a limit of 5,000 packets a second, one run for each seed, on a busy host. About 2,800 devices resume, and 50 to 70% of them are back after 5 s in every variant.
From then on the answers to keep-alives and TCP's acknowledgements use up the tokens, so only the minimum shares count, and not the order.

| Order; shares of resumes and keys | Other changes | Members that the API omitted at 10 s | Frames lost | Wrongful leaves |
| --- | --- | --- | --- | --- |
| Keys first; 20%, 20% (before) | | 55, 30, 6 | 0 | 0 |
| The same (kept) | Shed joins retry at 2% of the rate | 93, 25, 34 | 0 | 0 |
| Resumes first; 20%, 20% | A resume's answer is a confirmation | 2, 4 | 1, 0 | 0 |
| Resumes first; 10%, 30% | That, and joiners' handshakes wait for all resumes | 72, 52, 66 | 0, 0, 16 | 0, 0, 50 |
| Resumes first; 30%, 20% | The same | 0, 5, 13 | 33, 24, 37 | 0 |
| Keys first; 20%, 20% | The same | 102, 22, 13 | 10, 4, 16 | 0 |

I lowered the resumes' share because I thought that their rank made it unnecessary. They then got 73 a second, and the grace period ended. The answers to resumes clogged the confirmations, whose share is 10%.
Joiners that were held back got their notice and dialled again at 7 s, when packets were scarcest. Every order moves the failure between the late devices and the early ones' keys, because the host carries too little for both.

[A late resume now passes keys that have waited under 1 s](lease-handover.md), which helps where tokens are left, and the API lists unresumed members sooner. With both, three new seeds of `busy-hour-small` and of
its crash had no violation at 10,000 or at 5,000 packets a second.
