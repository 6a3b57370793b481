# Catching up at peak load

## Problem

In `peak-faults`, five servers of 6,000 to 18,000 devices must recover within 10 s: from a crash, a cut of 90 s, a pause of 45 s, a wipe and a rollback.
On machines of 8 cores they nearly did. On machines of 4 cores, where the network's tunnel and the host leave a server about 1.8, each was saturated for 20 to 40 s,
and two runs had 6 and 12 million violations. So I profiled each recovery on such machines.

| Recovery | CPU time in its first 12 to 15 s | Largest parts |
| --- | --- | --- |
| Restart, 17,300 devices, 8 cores | 42 s | TLS handshakes 25%, garbage collection 18%, devices' frames 17%, loading 6% |
| Heal, 12,000 devices | 29 s | Garbage collection 30%, signatures 20%, devices' frames 16% |
| Pause, 8,500 devices | 26 s | Buffered frames 29%, garbage collection 19%, signatures 16% |
| Wipe, 11,800 devices | 18 s | TLS handshakes 30%, garbage collection 20%. The replay needs 2.3 s, and took 13 s beside them. |

## Changes

| Cause | Change | Gain |
| --- | --- | --- |
| Each of a hall's 25 servers answers with the same 2,000 control events, and forwards the same renewals. | A cache of valid signatures | Verification fell from 5.7 to 0.7 s in the heal, and from 4.3 to 0.3 s after the pause. The second runs had other machines and seeds. |
| Each buffered keep-alive took its own turn and write, so the newest was read 10 s late. | [One turn for a connection's frames](../speed/idle-connections.md#buffered-frames) | Not measured alone |
| Every goroutine that allocates during a collection owes it 0.5 ms. | [No goroutine for an idle connection](../speed/idle-connections.md) | Assists fell from 4.6 s to under 0.1 s in the heal. |
| Handshakes competed with the load and the replay. | [A quarter of the threads until ready](packet-budget.md) | With the others and 8 cores: ready 2.3 s after a restart instead of 4.9 s |

Sending only the origin's own control events would save the duplicates' bytes too, but a dead origin's events would then need another round trip. Dropping ML-KEM
would save 0.16 of a handshake's 0.6 ms. It is the only protection of recorded traffic against a later quantum computer, so it stays.

## Lost keys

Two causes were bugs that load only exposed.

- **A key that follows its sender's removal.** A paused server expires the other servers' members, and adds them again under new handles. A device dropped a key with the
  old handle and acknowledged it, so the sender took it for delivered and ignored the conditional request. Such a report is no longer sent. My other guess, that the requests'
  backoff was not reset, was wrong.
- **A key that precedes its recipient's attachment.** The edge held such a key only from a bundle for under 16 recipients, since a larger one misses mostly leavers. In a burst of
  joins it dropped them, and a joiner that got the sender's next key never asked for the current one. I found this by reading, from 2 violations after a CPU quota was lifted. An outbox
  now begins with the roster entry, which deleted the holding.

## The packets of a restart

A trace of the budget beside the host's counters, over four crashes of 17,600 devices in one run. The host drops packets from about 50,000 a second.

| Variant | All resumed after | Queues empty after | Worst loss in 0.5 s |
| --- | --- | --- | --- |
| Feedback | 5.8 s | 7.3 s | 9% |
| Feedback | 4.7 s | 6.2 s | 36%, after the rate grew from 37,000 to 68,000 in 1 s |
| Late resumes not ahead of keys | 8.9 s | 9.4 s | None |
| A ceiling of 26,000 | 11 s | 14 s | None |

TCP doubles its timeout with each loss, so one such overshoot stalls a few connections for 4 to 8 s, and their keys with them. While the rate is spent it now grows by at most 2% in
each measurement, and no loss is ignored. In a model of the host, the overshoot fell from 27% and 47% to under 15%. `TCP_THIN_LINEAR_TIMEOUTS` would shorten the stalls, but
lets every stalled connection send five packets a second into the overload. I did not try it.

A storm of over 10 s also made the API omit live members of rooms that have no other server, since their leaves might have been lost. It now lists them once the grace
period is known to outlast 10 s: a ghost then needs an undetected rollback as well, while the omission needed only the storm. My first version did so after a detected loss too, and a review showed that ghost.

After a failover, every call gets a new link epoch. Written to 9,500 devices at once, that appears to have cost one node its packet budget for 7 s in `big-city`. Only senders with
unconfirmed keys need it at once, so the other calls are spread over 0.8 s.
