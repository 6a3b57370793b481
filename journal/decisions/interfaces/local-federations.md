# Local federations of real processes

## Problem

The demo, the end-to-end tests and the benchmark all start real servers, often at the same time on
one machine. The benchmark also kills and restarts them while up to 200,000 client sockets are open,
and runs on several machines that share no files.

## Ports

A server's address is in the signed directory, so it must be known before the start and still be
free at every restart. These options were judged by reasoning; only the last was built.

| option | verdict |
| --- | --- |
| Bind port 0, close, pass the number on | The number is in the ephemeral range (28,232 ports here). An outgoing connection or another test can take it while the server is down. |
| Pass the listening socket to the child | No race, but the kernel keeps accepting connections for a killed server, so a crash would look like a pause. |
| A lock file per port | Needs a shared path that every user can write. |
| A port below the ephemeral range, locked by a UDP socket with the same number | Chosen. The kernel frees the lock when the process dies, and TCP on that port is unaffected. |

It does not protect against unrelated programs, nor where the ephemeral range was widened below 32768.

## Keys without shared files

Every key is an HMAC of one secret string and a label, so each machine derives the whole federation
and writes only its own servers. Ed25519 certificates would have been deterministic for free, but
browsers reject them, so the certificates are P-256 with RFC 6979 signatures and fixed dates. The
dates start in 1999 because `testing/synctest` starts in 2000.

The first `Prepare` wrote its files with `os.WriteFile` and refused to run twice. Both were wrong for
power-cut runs, in which a machine comes back to whatever was synced: files now go through
`atomicfile`, and a second `Prepare` keeps the database, the keys and the directory.

## Children die with the parent

`Pdeathsig` also kills a stopped child, which a pipe that the child watches would not. It fires when
the forking thread exits rather than the process, so the goroutine that forks locks its thread and
waits there.

## Measured

Single runs on a shared 32-core machine with a load average near 16:

| operation | time |
| --- | --- |
| Derive and prepare 100 servers, with fsync (`BenchmarkPrepare100Servers`, mean of 3) | 0.48 s |
| `rollcall cluster --servers 3`, until ready | 0.14 s |
| `rollcall cluster --servers 100`, until ready; Ctrl-C until exit | 1.75 s; 0.43 s |

## The end-to-end tests can fail

| change made on purpose | what the test reported |
| --- | --- |
| The restart became a kill with 16 s of downtime | A settled member could not decrypt another, in `TestGracefulRestartMutesAndRemovesNobody`. |
| The revocation was not published | The excluded device still had a key after 15 s, in `TestRevokedServerLosesLinksAndKeys`. |

The demo has the same control built in: a device's saved keys must decrypt while it is a member, so
their failure after its leave is not an artefact of how they were saved.
