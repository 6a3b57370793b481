# Review of the changes to dials

A model that wrote none of them read the [congestion backoff](../failures/congestion-backoff.md), [slow paths](../failures/slow-paths.md), [dials through voters](../failures/dials-through-voters.md),
the [resume reserve](../failures/resume-reserve.md) and the [shared OIDC keys](../../bugs/nodes/replaced-node-lacks-oidc-keys.md). The runs used real processes, the Go SDK and a packet router.

| Run | Result |
| --- | --- |
| A round trip of 2 s for devices, a power loss of 20 s, and a path 4.5 s after the start | [Lost memberships](../../bugs/sdks/backoff-outlasts-a-power-loss.md), now fixed. Power losses of 6 and 12 s passed, and so did five runs with a path from the start |
| Three power losses and a pause within 20 s | Passed |
| Two links of 0.7 and 0.9 s with 3% and 4% of loss, then one of 2.6 s. Also with the peer or the relay on release 0.4 | One move to the relay in each of three runs, and no oscillation. In the run with the older peer, both lossy links fell silent together, and three joins and three leaves were up to 2.7 s late (P1) |
| A leader without its uplink, and then the power loss of another voter. Also beside release 0.4 | Links were back within 0.6 s of their end. The checker reported `is_mirrored` without a mirror, because it counts a server as cut off when only one voter has an uplink |

**Only read.** A voter copies bytes, and the leader runs TLS and authenticates the peer as on a direct socket. The voter dials only addresses from its own directory and overrides.
OIDC keys pass only over the nodes' authenticated links, by issuer, and only to a provider that has never had any.

**The test of a slow downlink** still fails if the SDK forgets the transfer time. Without its added frame the device does not redial either, but stays `reconnecting`, which is the [stated cost](../../bugs/sdks/late-snapshot-lists-the-own-membership.md).

## Leads

- An empty node takes the first answer with OIDC keys. During an outage of the provider, that can come from a node that was down while a key was withdrawn, and that accepts the key itself. Such a node never asks for newer keys.
- One late TCP connection spaces the Go SDK's dials to an only URL by 3 s. A load balancer that forwards packets to a lost node could then exceed P8's 10 s.
- A congested device that changes its address without a notice of the change dials again up to 9 s later.
- No run used a browser, a node at its connection limit, or a thin link through several holds.
