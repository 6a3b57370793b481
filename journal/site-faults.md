# Logs, DNS, files and local commands at a real site

Each of these failed without any distributed fault. The figures are from release 0.3, with real processes.

## The log

A stopped reader filled the pipe after about 530 admin requests. The next line blocked under the network's mutex, and the server's calls lost about 350 frames in 40 s.

Moving each log call out of its lock would leave the next mistake open. A write with a short timeout would still let a slow reader delay calls. So `logqueue` queues
up to 4 MiB, and counts what it drops. A reader that exits raised `SIGPIPE`, which ended the process; it is now ignored. The cost: a crash loses the queued lines, and an exit waits 1 s at most.

## DNS

With a dead first name server a lookup takes 5 s, the whole timeout of an OIDC fetch, so no fetch ever succeeded. With a silent first address,
`net.Dialer` waited 7.5 s, and overlapping dials were cancelled after 2.5 s.

Longer timeouts would slow the detection of dead peers on every path. Instead one resolver serves the process: a lookup outlives its caller, and a
known host waits 200 ms for it at most. Every protocol authenticates its peer, so an outdated address costs only a dial. Addresses are raced 250 ms apart from a random one.
Preferring the last winner would save those 250 ms, but would keep choosing an address that accepts and hangs. The server saves the addresses, since a restart would otherwise need DNS.

My first version used old addresses for every dial. But the probe for a duplicate server stops the copy that is not at the name's address, and a slow lookup would have
made it stop the new one. That probe waits for a fresh answer.

## Local commands

They used the device listener, so they failed on a private address, with an expired or half-renewed certificate, and when it was full.

| Option | Problem |
| --- | --- |
| A socket file in the data directory | Paths are limited to 108 bytes. It needs disk space, outlives a crash, and breaks copies of the directory. |
| A loopback port that a file names | It needs disk space, and another user can take the port after a crash. |
| An abstract Unix socket | Only Linux has them. Any user can take the name, so the command checks the listener's user ID. Chosen. |

The device listener remains the fallback, with its certificate pinned by key.

## Memory at a start

`loadRoomGroup` kept the decoded control events of up to 128 rooms: 695 MiB for 60 rooms of 5,000 past members, which run in 223 MiB. `LoadInline` now returns none of them,
and at most four loads of over 128 KiB run at a time, so the peak does not grow with the cores either.

## The configuration's parser stays

go-toml's strict decoder does the decoding already. What `config/toml.go` adds is repeated tables, which TOML forbids. The manual's `[oidc]` block, appended to the file
that `init` wrote, is such a table, so removing that code would stop servers that start today.
