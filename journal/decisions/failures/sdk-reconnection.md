# Reconnecting without losing the lease

## Problem

A device must reach a restarted server within 5 s, must not lose its lease while it only fails to read, and
must not bury a server that 18,000 devices dial at once. These options were weighed on paper, and the chosen
one is tested on virtual time against real servers in `client/call_test.go`.

| Option | Why not |
| --- | --- |
| Close a silent connection, then dial | A device that has stopped reading cannot finish a TLS handshake, so its keep-alives stop and its lease fires. |
| One dial at a time, with a 1 s timeout | A server that needs 2 s for each handshake never completes one. |
| One dial at a time, with a long timeout | A dial that a partition swallowed outlasts the 5 s. |
| A new dial every second, keeping all | Each device holds many sockets of a server that has 20,000 in all. |
| Close the old connection at the new one's WebSocket upgrade | Until the device has read a frame it has no echo sample, so its keep-alives date from the connection's start and stop extending the lease. |

Chosen: at most two dials. The oldest gets 15 s; the other is replaced every second, or every 3 s once it
has a TCP connection. The old connection gets keep-alives, [at the usual interval](resume-storm.md), until the new one has delivered a frame.

In the tests, a device that reads nothing for 50 s keeps its membership; a handshake that takes 8 s
completes, with 3 dials in all (1 for a first join; see generator-speed.md); and a 3 s crash, power loss or cut loses no frame.

## Keep-alives have their own lock

The keep-alive goroutine never takes the call's lock, which a joiner holds for its 2,000 key agreements and
an observer for as long as it likes. The key ring's timer therefore runs on a goroutine of its own. A reader
that is busy does not count as a silent server, or a slow application would cause reconnections.
