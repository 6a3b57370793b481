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

That passed with 40 rooms, in 236 MiB, but 60 still took 302 to 305 MiB. Each load left 1.7 MB in the page cache, whose cap is the 256 MiB of the smallest machine, and
the first sweep comes after the start. A large graph now evicts its pages after its load once the cache has 32 MiB: 215 MiB for 60 rooms. A lower cap would also slow running rooms.

## The configuration's parser stays

go-toml's strict decoder does the decoding already. What `config/toml.go` adds is repeated tables, which TOML forbids. The manual's `[oidc]` block, appended to the file
that `init` wrote, is such a table, so removing that code would stop servers that start today.

## What a second tester found

| Kind | Case |
| --- | --- |
| DNS | Package `net` answers a name under `.onion` with no address and no error. One such peer address crashed the server. |
| Local credentials | While a server was stopped, its commands sent their tokens to a second server on the same plain HTTP port. They now ask `/healthz` for the name first. |
| Owners | `key rotate` refused a file of mode 0600 whose group was root, which release 0.3 accepted. |
| Unused members | A certificate with a negative serial number in the token's own `x5c` header refused the token. |
| Secrets | Errors quoted a key that was set in place of its path, and a password with a slash or in a URL without a scheme. |
| First start | `init --database-only` found only a file named `rollcall.toml`, and ignored `ROLLCALL_CONFIG`. |
| Buffers | An `ArrayBuffer` was still read late, and a `DataView` was encrypted as empty. |
| Frameworks | React looped on `getRoster`, and Vue broke a shared map of replay windows. |
| Load balancer | The test passed with source affinity, because the hash chose another node than the hung one. |

## How each regression test was seen to fail

"Executable" means that the test ran against the executable of release 0.3, and "copied" that it ran in that release's tree. Where it does not compile there, the table says what was reverted.

| Fault | Test | How | Failure |
| --- | --- | --- | --- |
| Reused buffer | `node/ownership.test.ts`, `TestClientCopiesTheIdentityKey`, `TestResultsShareNoBuffer` | Copied | Erased bytes |
| New issuer | `TestAccountsBelongToTheirIssuer` | Executable | `config check` succeeds. |
| Flag and environment | `TestFlagsBeatTheEnvironment` | Copied | The other server gets the request. |
| Another server's archive | `TestRestoreRefusesAnotherServersArchive` | Executable | `restore` succeeds. |
| Symbolic link, mode and owner | `TestKeyRotationKeepsTheLinkModeAndOwner` | Executable | The target is unchanged. |
| Readable database | `TestDataDirectoryBecomesPrivate` | Executable | Mode 0644 |
| Logout token | `TestLogoutTokenIsNoCredential` | Executable | It creates a room. |
| Resume mark in errors | `unit/secrets.test.ts`, `TestHandshakeResponse` | Copied | The mark is quoted. |
| Other secrets | `TestErrorsQuoteNoSecret` | Copied | Tokens and passwords are quoted. |
| Missing Raft entry | `TestMissingEntryIsUnavailable` | Copied | No error |
| Standby | `TestStandbyGoesOnWhenTheOldSiteReturns` | Executable | The old site serves, if the directory lists only that one. |
| Handover | `TestHandoverKeepsTheMembersOfASlowRoom` | Without `inheritRoom` in `finishLoad` | A live device is removed. |
| Blocked log | `TestServerOutlivesTheReaderOfItsLog` | Executable | A request times out. |
| Negative serial number | `TestUnusedCertificateRefusesNoToken` | Executable | No key verifies the token. |
| Private or broken listener | `TestCommandsNeedNoDeviceListener` | Executable | `status` fails. |
| Dead name server | `TestProviderKeysArriveBehindADeadNameServer` | Copied | No key in 20 s |
| Silent first address | `TestSilentFirstAddressDelaysNoDial` | Copied | The dial times out. |
| Restart without DNS | `TestRestartWithoutDNSUsesTheSavedAddresses` | Without the reload of the file | No link |
| Source affinity | `TestHAProxyRecipeLeavesAHungNode` | With `balance source` and the default checks | A join exceeds 10 s, in 3 of 3 runs. |
| No hard links | `TestOnlyReplaceChangesExistingFile` | Without the fallback | Permission denied |
| `Connection` header | `TestHandshakeResponse` | Copied | Bad header |
| Close frames | `TestCloseFrameStatus` of the SDK | Copied, without its call of `WriteClose` | No Close frame |
| Reactive proxies | `node/ownership.test.ts` | Copied | Cannot read a private member |
| Memory at a start | `TestLoadsOfLargeRoomsHoldABoundedSize`, `TestLoadsDoNotFillThePageCache` | With the events kept; with `TrimFully` | 2,004 events; no eviction |
| First start | `TestServerOnAnEmptyVolumeNamesTheFirstStart` | Executable | The message lacks the command. |
| Own device | `TestModerationActsAcrossServers`, `pages/moderation-results.test.ts` | Copied | It needs level 50. |
| Ping behind an upload | `TestHTTP2PingsAbortNoSlowUploadWithoutWindowUpdates` | Copied | The connection is lost. |
| Federation view, killed node | `pages/nodes.test.ts` | Copied | No row for the dead node |
| Federation view, corrected token | `pages/federation-view.test.ts` | Copied | No dashboard after the reload |
| Paused server, cut connections, draft, hang-up | The five tests of `pages/outages.test.ts` | Copied | No entries, no notice, an empty box, no "Left" |
| Ban after a hang-up, error on a phone, demotion, lifted ban | Four tests of `pages/moderation-results.test.ts` | Copied | No list, 446 px away, no plain words, no note |
