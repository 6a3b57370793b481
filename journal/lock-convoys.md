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
