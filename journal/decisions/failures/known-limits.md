Superseded in part by [the review of the limits](../checking/limit-review.md).

# Why the known limits remain

The README's [known issues](../../../README.md#known-issues) list the situations that break the text of a promise. The checker
excuses the rejoin after a disk loss, and does not time the restart of a bare majority.

| Limit | Can a design avoid it? |
| --- | --- |
| A leave is lost without a trace | No. It is [indistinguishable](lost-leaves.md) from the same fault without the leave, through which P6 keeps the membership. |
| Devices rejoin after a disk loss | No. No mirror can show that the server did not run on, cut off, and remove them. P4 wins. It breaks P6 only if a disk loss counts as a restart. |
| A new key arrives after the old one expires | Not beyond P4's 15 s. Below that, only by more rotations for the whole call. |
| Resumes take over 10 s | Only with more packets or nodes: a TLS handshake and a resume cost 8. The API omits the devices whose call is on no other server. |
| The grace period ends with devices waiting | Only with more CPU or bandwidth. The server cannot tell them from silent devices. |
| No resume mark in an overload | For browsers, not on one host name and port: a script controls nothing else of a TLS hello, and Chromium loses its session ticket with the first dial that times out. A mark is sent in clear, so it has to expire. Only Linux has release binaries. |
| A long round trip after a late path | [Yes](../../bugs/sdks/distant-browser.md), except beside a server of version 0.1, which needs a full renewal within P3's 10 s. |
| A leader without the leases | Only by fetching them from another node before it serves; see [leases across a failover](lease-handover.md). |
| A bare majority restarts | Only by trusting a disk that may have been rolled back; see [several nodes](several-nodes.md). |
| A device that does not read loses its node | No. It sees no silence, and its keep-alives reach nobody. |
| A crash loop with a missing device | Only by a full renewal, which would extend the missing device's stay against P2; see [partial renewals](partial-renewals.md). |
| A link under 64 kbit/s | Not below the rate of the events. A smaller first window would lower the 64 kbit/s, and add a round trip to more key bursts. |

## Cases that the manual omits

| Situation | Result |
| --- | --- |
| A server loses another server's leave, cannot reach that server, and reaches one that missed the leave | It lists the member again until that expires, without keys. Devices that saw the leave ignore the member. |
| A server starts from an old disk, and no copy of a device's join is reachable | The device rejoins. |
| A server starts with a database | It waits 2 s for a silent mirror, and 7 s for one that has answered a dial. A `record_count` above 0 in the log line "recovery from mirrors ended" shows an old disk. |
| A device vanishes during a rotation | After 9 s without a keep-alive or an acknowledgement, it delays a lockout by only 600 ms. |
| A browser's dial to the mark's subdomain fails | The SDK at once dials the host itself, without priority. A lookup that hangs delays that by 6 s, which can cost the membership in a restart. |
