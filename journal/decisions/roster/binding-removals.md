# A final reason implies a leave

**Problem.** A server reported another server's member as removed from its own resolved state. The home server could get the cause together with its reversal or revocation, and then wrote no leave.
[The membership returned](../../bugs/moderation/final-reason-is-withdrawn.md). Marks for closings had covered one of about ten such causes.

**Decision.** Only a leave or a *binding removal* gives a final reason. That is an accepted `CallRemoval`, revoked or not, which names the membership and descends from the control parents of its join.
The test reads only the removal and its ancestors, so all servers agree on it for good. A moderator's server writes one for each home server whose members its request has newly excluded.
Every other exclusion withholds keys at once, waits 2 s for the leave, and is then an expiry.

| Option | Result |
| --- | --- |
| Call the reason provisional | The banned guest still returns, and an SFU has nothing to evict on. |
| End the unnamed concurrent joins too | A prototype broke P6 in `TestLateClosingSparesTheNextMeeting` and `TestLostBranchSchedules`. |
| Name every excluded member after each request | A rename removed a member whose admitting event was still in transit. |
| Ignore a removal if the join follows a concurrent demotion of its sender | The reviewed design. By reasoning, a demoted moderator's server promotes an accomplice at old parents, who has no demotion, and ejects everybody without end. Descent from the join's parents covers that, and needs no wait for missing parents. |
| Search the removals for each entry | 5.9 s for 20,000 entries in a prototype. An index by prefix takes 24 ms after ten ends of such a call. |

**Wrong guesses.** I first let every unnamed exclusion wait 2 s. Four tests showed a banned user on the roster after the ban's receipt, when the graph was busy or the ban unattached, so those now expire at once.
A fifth showed that a user's own leave of the room must stay final. The second index also doubled the released pages that the cache's sweep counted against its budget, and a graph kept 54 MB for longer.

**Costs.**

Three alternating runs on five cores of a shared machine show no difference beyond their spread. The first two rows have one server, and the others real processes.

| Request | Before, ms | After, ms |
| --- | --- | --- |
| `EndCall` of 20,000 | 541, 583, 493 | 528, 598, 579 |
| With `closes_call` | 695, 666, 603 | 584, 652, 573 |
| `AdmitKnocks` of 2,000 | 39, 41, 23 | 50, 22, 39 |
| Behind a lock | 171, 209, 191 | 202, 207, 174 |

- A ban of another server's member in the call takes two control events, and each entry 3 bytes. An update repeats the join's parents.
- A former moderator's server can make the memberships from before its demotion rejoin, once.
- No removal binds a join whose parents the moderator's server lacks. An SFU then evicts only on the leave, which a malicious home server can withhold. The member gets no keys.
- A member who joined on a cut-off server before a closing stays if that server gets the opening too. The marks had ended it by its date.

**Beside release 0.4.** Its entries lack `accepts_binding_removals`, so nothing binds them and no roster splits. A removal that names them is final while it is not revoked, as before.
Such a server stores the removal of a server user, which matches none of its entries.
