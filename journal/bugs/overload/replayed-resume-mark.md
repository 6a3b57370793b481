# A resume mark can be replayed (K20)

**Found by** the developers, who listed it in the threat model. A model developer judged each effect by the code.

| Effect | Needs | Judgement |
| --- | --- | --- |
| An excluded party gets in | | Impossible. A mark orders handshakes, and the token and the access rules are checked afterwards. |
| Other users' silent devices stay longer | An ordinary account | [Fixed](../memberships/probe-keeps-other-silent-devices.md) |
| The holder passes the joiners | An ordinary account, or one that was suspended in the last 24 hours | That is the mark's purpose. It spends only that account's budget, as its real resumes could. |
| The account's devices lose their priority, and in an overload their memberships (P6) | Another user's traffic, DNS queries or proxy logs, and over 64 dials a second | Fixed, except for a replay that cannot be told from the device |

**Fix (K62).** The argument below overlooked that each resume replaces the mark, over TLS. So a mark that others have seen is normally not its device's latest, and the device is the first to dial with the latest. The account's one budget now has three
levels: the first dial of a device's latest mark, further dials with it from that address, and all others. Each leaves the next better one a dial for every device, and so gets only the refill that the better ones do not take. The account's rate is unchanged.
A budget for each source address was rejected by reasoning: one IPv6 network has enough addresses, and a proxy gives everybody the same.

**Cost.** An account's burst is 288 first dials, 256 repeated ones or 224 others, instead of 256. Taking the whole reserve from the 256 failed `TestJoinersAtAMembersAddressDoNotSpendTheBudgetOfItsMark`. A node keeps a map entry for each device that has dialled in the last minute or two.

**Why the rest has no fix.** The mark rations key exchanges, so the server must decide on a connection's first bytes, which no key protects yet. A copy of those bytes differs from the original only in its source address and its time.

- Binding the mark to an address takes the priority from a device that changes its network, which is a main reason to reconnect.
- A mark for one use, derived from a secret, goes to whoever sends it first. A browser reveals it in a DNS query before it dials, and a party on the path can hold the original back.
  The SDKs of release 0.2 also repeat one mark in every dial, and must keep their priority. Such marks would stop only a reader of logs, and were not built.
- Without the budget, one mark would delay the resumes of all accounts.

A party on the path can also simply drop the device's packets, which no promise covers.

**Tests.** `TestReplaysLeaveADeviceItsPriority`. For the rest, `TestReplaysLeaveAMarkItsPriority` is [expected to fail](../../../test/known-issues/replayed-mark-delays-a-resume).
