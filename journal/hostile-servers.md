# What a hostile server can still do to a room

The threat model lists three attacks, which were compared with the requirements. Each needs a malicious server of the directory, so no ordinary account can make one. Revoking that server
stops each. Their tests are in `internal/core/resolution_known_issues_test.go`.

## Delaying a ban (K18)

One of its three parts is fixed: in [room version 3](room-version-3.md) no concurrent change of levels undoes a demotion.

The other two stay. A server that lacks the parents of a ban must decide by what it can verify. If its graph has a demotion of the ban's sender, or lacks the chain of promotions behind that
sender, then the ban looks exactly like one that a demoted or invented moderator has forged. Applying it lets any former moderator's server remove any member at will, and waiting delays an honest
ban. Only trust in one server's word for the room's state tells them apart, and no server has that role. The delay needs a server whose user has or had authority over the moderator.

Two narrower rules were examined, and neither was built. A proof could name the event that revokes the demotion, but without their parents the receiver cannot see that the two are concurrent. Or a waiting ban could apply
if any user of its origin may issue it, which gives that server no new power. That helps only a moderator on a higher moderator's server, and ends the target's memberships for an honest ban that a demotion then revokes.

## Splitting a room with a second server (K19)

[No rule with a bound on a room's size can prevent it](large-graphs.md#two-colluders). Bans, kicks and removals cross the split, the log names the server to revoke, and the revocation heals it.

## Signing with a retired or revoked key (K21)

This one lets an excluded party in: a thief who has a moderator's server's old key, and a listed server that passes its events on, can lift a ban. It is not fixed. The last of these designs was [built and withdrawn](retired-key-signs-events.md).

| Design | Why not |
| --- | --- |
| Refuse old keys from the rotation on | Every earlier event has such a key, so no server could enter an older room. Timestamps are the signer's own |
| Take such an event only from its origin, or as another event's parent | The colluding server builds on it. Refusing that event too splits the servers that learned of the rotation at different times |
| An event under the new key that revokes the old key's events other than its ancestors | The resolution would have to read the order of keys from the directory, and so depend on more than the events. It must be written to every room, would void acknowledged events that return from a mirror later, and a revoked server has no key to sign it |

The last design may be possible for a rotation. In version 3 there is a remedy that version 2 lacked: demoting or banning that server's moderators revokes whatever is signed in their names at any
older parents. A room that one of its users created must still be replaced.
