# Failing closed against hostile servers

**Problem.** A server that lacks a ban's parents [cannot tell it from a forged one](../../bugs/federation/hostile-servers.md#delaying-a-ban-k18), if its graph has a demotion of the sender. It waited, and senders
kept giving keys to the target for as long as a hostile server withheld a parent. A server at the [hard limit](large-graphs.md#two-colluders) likewise admitted users through a lock that it could not attach.

| Option for the ban | Result |
| --- | --- |
| Wait | Breaks P4 for minutes |
| Apply it | A former moderator's server ends any membership for good. So does an honest ban that a concurrent demotion revokes |
| Hide the target from the roster | Reversible, but an honest fork with one missing parent removes a member for a round trip (P6). Avoiding that needs a timer |
| Leave the target unconfirmed (chosen) | No roster changes, and no new message or timer. A key is valid for 14 s after its recipients' last confirmation, so senders rotate in time, and a short wait costs nothing |

The roster already had unconfirmed entries, for memberships that have not resumed after a start, and SDKs of release 0.3 handle them. Only a sender who has ever been a moderator counts, or one with a chain of
promotions from such a user. Otherwise any server of the room could mute it.

At the hard limit, a server refuses new members while events of an unrevoked server with a moderator wait for a parent. A first version counted every server's, so an outsider's waiting event closed the room. The condition comes from the stored events, so it outlasts a restart. Refusing for as long as the room is at the limit
would never end, because a revoked server's events stay.

**Cost in availability.** A server with a present or former moderator can keep keys from any member but the creator, and an end of the call from all, until it is revoked. Two colluding servers can close a room to new members on one server for as long.
The log names the server in both cases.

**What remains.** The split itself stays until a revocation. Later changes let [a chain of promotions count before it has arrived](../../bugs/federation/chain-of-promotions-delays-a-ban.md), let
[the owner end a server's suspicions](../../bugs/federation/former-moderator-withholds-keys.md), and refuse new users for [any waiting lock](../../bugs/federation/withheld-parent-delays-a-lock.md).
