# A server with an IPv4 and an IPv6 address could not restart during a cut

**Found by** a model acting as tester, on real processes. No release had it.

**How it showed.** The directory listed `127.0.0.1` and `[::1]` for one process, which was killed and started while its two peers were paused. It was still unready after 20 s, and its two devices did not hear each other (P6).
Before the [fix for standbys](reused-standby-serves-without-bans.md) the call went on.

**Cause.** Every second address counted as a standby's, so the start distrusted its marker.

**Fix.** The marker counts if each listed address is an IP address of the machine, with the port of its wildcard listener. A connected UDP socket shows that without a packet: its source equals its destination.
A list of the interfaces needs a netlink socket, which the service file forbids. A trial bind succeeds for any address under `ip_nonlocal_bind`, which sites with a standby are likely to set.

**Cost.** One socket for each listed address at a start. A server with several DNS names, or behind NAT, cannot tell them from a standby's and still waits.

**Tests.** `TestDualStackServerRestartsDuringACut` and `TestOnlyAnAddressOfAnotherProcessMayBeAStandby`.
