# Bounds on awaited events

The [security review](security-review.md) found that no quota refused an event for which another origin waits. An
accomplice signs one event on top of a long chain, and sends the chain newest first. The tests are in
`internal/engine/collusion_test.go`.

## Options

| Option | Result |
| --- | --- |
| Charge an awaited event to the origin that names it | Not built. An honest server also names what it attached for another server's event. Which of the two pays depends on the order of arrival, so one origin can use up an honest server's share |
| Let only a server in the room await events | Not built. An honest entrant's join can wait for a withheld parent, and anyone can join a public room |
| Make an event invalid if its ancestors exceed a quota | Not built. One origin gives two honest servers a full quota each, and every merge of their branches is invalid |
| Keep only the header of a waiting event beyond its origin's 32 MiB | Chosen. It refuses nothing, but alone it bounds neither the headers nor the graph |
| A hard limit of one quota for each server that wrote to the room | Chosen. It is the most that one origin can have honest servers build on. It follows from the stored events, so the store format and the protocol are unchanged |

The hard limit cannot be much lower. `TestOneOriginCannotReachTheHardLimit` has four honest servers build on a full quota
each, and fails with a limit of two quotas. Counting only the servers that name the origin's events gains nothing in the
worst case, because an origin in the room can get each of them to name one.

A load also held every body at once. It now keeps 32 MiB of each origin, and reads the others one at a time.

## Measurements

Each is the heap that a room's graph retains, with idle pages evicted, from one run.

| Events of one origin | Before | After |
| --- | --- | --- |
| 64 MiB of awaited events | 131 MiB | 66 MiB |
| 199 MiB of awaited events, the review's 1,300 | Not measured | 66 MiB |
| A waiting join, within the 32 MiB and beyond them | | 1,290 and 320 bytes |
| An attached join with the longest reason | | 550 bytes |
| A unit of a moderator's removals of 20,000 distinct memberships, attached and waiting | | 11.4 and 14.5 KiB |

The headers give the whole gain in the first two rows. With a quota of 512, the hard limit cut the stored events from all
4,097 to 2,816.

A load now indexes all its events by ID, which costs time. Three alternating runs of `BenchmarkLoadAtTheQuota`, at a
load average near 45:

| 131,072 joins | Before | After |
| --- | --- | --- |
| In a chain | 0.86 to 1.10 s | 1.12 to 1.24 s |
| All at one parent | 1.45 to 1.95 s | 1.64 to 1.80 s |

## What went wrong

- The first version stored an event before applying it, so that its body could be read back at once. A read applies the
  open batch, which would have separated a call event from its live entry in a crash. The body is now dropped last.
- A waiting ban behind 32 MiB of its origin's history came out of a load as a header, and stopped applying.
  `TestWaitingBanAppliesAfterTheLoadOfALargeHistory` showed it.
- A unit was assumed to cost about 1 KiB of memory. The index of removed memberships makes it eleven times that.
