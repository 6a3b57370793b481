# The transfer of a room

## Problem

The creator outranked everyone for good. A transfer must hold against concurrent and backdated events, work in a ban's proof, and yield to the retirement of a stolen key.

## Options

| Option | Result |
| --- | --- |
| An owner event with a state key of its own | Every rank check would read a third key, in resolutions, in the search for affected events and in proofs. Not built |
| Promote the successor to the creator's level, and then demote oneself | A server that has lost its disk repeats both. Each demotion then revokes the other promotion, and the room has no owner. Not built |
| One promotion to above its sender | Chosen. It is an ordinary power levels event with an intent |

The price is that a former owner outranks the moderators until the new one demotes it. The creator's level had to drop from the greatest int64 to 2^53. Version 3 accepts
some odd events that list the creator, so `adaptLevelChange` keeps release 0.3's verdict on each.

## What the random tests found

I expected the resolver to need no change. With a hostile moderator's random backdated events, seed 3,390 ended with a banned owner, whom nobody may unban. The ban was an ancestor of the
transfer, so the transfer could not revoke it. It had been dropped at that point, and came back when its revoker was dropped. A backdated lock excludes an owner more easily still.

So a transfer pins its target's join. Pinning the *statuses* of those events could change how a cycle is broken, and an incremental resolution would then differ from a full one. The pin therefore
changes only which event is the key's value. My first pin kept any membership, and seed 3,696 showed a revoked transfer that kept a revoked kick. Both random tests then passed 12,000 seeds.

## Limit

A former owner's server can sign a second transfer at old parents. The two branches are symmetric, and timestamps and IDs are the signer's to choose, so no rule can prefer the first without consensus.
A transfer protects against the former owner, and not against the operator of that user's server.
