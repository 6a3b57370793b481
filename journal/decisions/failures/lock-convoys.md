Superseded by [event-loop](../roster/event-loop.md). An event loop has since replaced the mutex.

# Devices share a hold of the engine's mutex

## Problem

In one [overload run](overload.md#shedding-in-the-server), a server stopped applying keep-alives and evicted its devices 20 s later, although its scheduler was only 40 ms behind.
About 25 further runs did not repeat it. Four pauses of 0.9 s during the flood did, in both runs with 4 threads and in none of four with 1.

A goroutine dump showed 3,000 to 4,200 keep-alives waiting at their gate, a channel that admitted one at a time to the engine's mutex. The holder of the gate that found the mutex taken
was parked, and ran again only after every runnable goroutine. So each collision cost all keep-alives a pass of the scheduler. Unanswered devices dialled again, which kept the passes long.
The admission gates saw none of it, because a parked goroutine is not runnable.

## Options

The same flood with the pauses. Three servers share one core.

| Option | Runs | Keep-alives waiting on a server, 9 s after the pauses | Outcome |
| --- | --- | --- | --- |
| Gates that are channels (4758caf) | 2 with 4 threads | 3,040 to 4,232 | |
| Our own mutex, which never passes ownership to a parked goroutine, for the gates and 13 other locks | 5 with 4 threads | 245 to 2,617 | Rejected |
| One goroutine applies a group for each hold, and the admission gates wait for these queues too | 2 with 4 threads, 1 with 1 | At most 15 | Chosen. No frame lost; slowest replication 2.9 s |
| The same with our own mutex for the engine | The same | At most 60 | No better; slowest replication 2.6 s |

The two parts of the chosen option were not timed separately. Beside the old code on 33,000 devices, ten servers used 3.80 cores instead of 3.84, in one run.

## Wrong guesses

- I blamed the starvation mode of `sync.Mutex`, and the first run with our own mutex passed. So did the old mutex in the next two: the failure was rare, and one run proved nothing.
- A mutex that running goroutines may take first does not help when locks are nested. The holder of the outer one still parks at the inner one.

## A nested lock in a restart

In most restarts of a server with 18,000 devices, the engine reported a stall of 1 to 2.7 s. I had blamed the preemption of its mutex's holder. A goroutine dump during a slow commit
showed the holder parked at the mutex of `arrival.Tracker`, which every handshake takes several times. The deadline that each resume extends is now atomic.

In the next run, a block profile of the restarted server had no wait for another lock under the engine's mutex. [Its times](resume-storm.md#ready-4-s-too-late) include a second change.
A saturated machine still showed one stall of 1.1 s in a later run, so this was not the only cause.

## Peers

With the generator at [nearly the servers' priority](overload.md#a-starved-worker), one server of `peak` fell 62 s behind and evicted 1,596 devices. In a run that provoked such a lag, all 39 peers were
waiting for the engine's mutex, and 14,000 keep-alives in their queue. A round of 40 hand-overs gave each peer one small change, and a frame needed three or more.

Peers now have a queue too. A lane passes on all its waiting frames, and their changes share a turn. Side by side, once each: 23,000 devices join 40 servers in 35 s, and the largest server is short of CPU.

| That server | Variant | Join p99 | Replication p99 and max |
| --- | --- | --- | --- |
| Has one core | Before | 1.7 s | 422 and 1,012 ms |
| | Batches | 2.4 s | 537 and 1,016 ms |
| | Batches, and 2,048 instead of 512 keep-alives in a hold | 1.7 s | 418 and 758 ms |
| Shares four cores with 16 busy processes | Before | 12.7 s | 1,073 and 2,159 ms |
| | The last variant | 3.5 s | 807 and 1,532 ms |

So it helps only where threads are preempted, and it is no cure. The provoking run had 5,853 violations before the batches and 197,518 after, when the host took up to 9% of the CPU time.

My first version ended a hold after 10 peers. A reviewing model showed a wait of 11.4 s for 1,000 peers with short messages, against 0.27 s with a bound of 20 ms. All three queues now have only
that bound. The table predates it.
