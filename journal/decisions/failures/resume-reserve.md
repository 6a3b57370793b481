# Every membership has a connection to resume on

**Problem.** [Members filled a node's connections](../../bugs/overload/full-node-refuses-resumes.md), and the listener must accept a socket before it can tell a resume.

**Decision.** A node's capacity is its connections less 5%, or less 256. A join or rejoin is shed, and its connection closed, if it would exceed either bound:

| Count | Bound | Retry hint |
| --- | --- | --- |
| The server's memberships and this node's pending joins | The capacity times the number of nodes | That of any shed join |
| This node's connections that are in a call | The capacity | None, since another node has room |

The reserve passes only a few resumes at a time, so the listener at its limit also evicts a closing connection after 0.1 s, and a member's after two keep-alive intervals without data.
It asks the kernel for that silence, because a starved process reads late.

**Rejected, without a run.**

- Counting only connections. A joiner takes the slot of a member that is reconnecting, the member then resumes into the reserve, and the reserve runs out. After a restart no member would count.
- Eviction alone. Waiting joiners take the evicted member's slot.

**Limits.** A node assumes that the others have its own limit. A lost node's devices still need spare connections on the others.
