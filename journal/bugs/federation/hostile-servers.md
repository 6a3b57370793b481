The first two sections are superseded by [failing closed](../../decisions/roster/unproved-bans.md).

# What a hostile server can still do to a room

The threat model lists three attacks, which were compared with the requirements. Each needs a malicious server of the directory, so no ordinary account can make one. Revoking that server
stops each. Their tests are in `internal/core/known_issues_test.go`.

## Delaying a ban (K18)

One of its three parts is fixed: in [room version 3](../upgrades/room-version-3.md) no concurrent change of levels undoes a demotion.

The other two stay. A server that lacks the parents of a ban must decide by what it can verify. If its graph has a demotion of the ban's sender, or lacks the chain of promotions behind that
sender, then the ban looks exactly like one that a demoted or invented moderator has forged. Applying it lets any former moderator's server remove any member at will, and waiting delays an honest
ban. Only trust in one server's word for the room's state tells them apart, and no server has that role. The delay needs a server whose user has or had authority over the moderator.

### The attempt

One narrower rule was built, and not kept: in a room of version 3, a waiting ban from the creator's server applied if the creator could have issued it. That gives the server no new power. It took ten lines in
`PermitsExclusion`. The known issue's test then passed, and so did the regular tests of `internal/core`, `internal/room` and `internal/graph`. Two further cases, on in-process engines, decided against it:

| Case | Without the rule | With it |
| --- | --- | --- |
| The same attack on a moderator of a third server, by a demotion or by a kick | The ban waits | The ban waits |
| An administrator on `b` demotes a moderator of the creator's server. That moderator concurrently bans a user of `b`, with a parent that `b` lacks | `b` ignores the revoked ban | `b` excludes its user |

The second case needs only a fork and a slow fetch, and no malicious server. Extending the rule to any user of the ban's origin changes neither row. The known issue's test now has the third server too.

### Why the event that revokes the demotion does not help

Let `m` kick the moderator of `c`, and let the creator's ban `X` of `m`'s user have a parent of `m` that `b` lacks. In one run that parent is concurrent with the kick, so `X` revokes the kick and `c`'s ban is
valid. In the other it descends from the kick, which stands, and `c` has forged its ban. `b` sees the same events in both, except for hashes that it cannot open, so it must apply the ban in both or in neither.

Power levels repeat the other users' levels, so a demotion `X` could show that it has not seen a demotion by `m`. But `m` chooses its event, and would kick. What is left is a statement by a server that outranks `m`, which may be down,
or an `X` that lists the events of `m` that it has seen. That changes the format of events, and neither shortens a long chain of promotions.

## Splitting a room with a second server (K19)

[No rule with a bound on a room's size can prevent it](../../decisions/roster/large-graphs.md#two-colluders). Bans, kicks and removals cross the split, the log names the server to revoke, and the revocation heals it.

## Signing with a retired or revoked key (K21)

This one lets an excluded party in: a thief who has a moderator's server's old key, and a listed server that passes its events on, can lift a ban. It is not fixed. The last of these designs was [built and withdrawn](../directory/retired-key-signs-events.md).

| Design | Why not |
| --- | --- |
| Refuse old keys from the rotation on | Every earlier event has such a key, so no server could enter an older room. Timestamps are the signer's own |
| Take such an event only from its origin, or as another event's parent | The colluding server builds on it. Refusing that event too splits the servers that learned of the rotation at different times |
| An event under the new key that revokes the old key's events other than its ancestors | The resolution would have to read the order of keys from the directory, and so depend on more than the events. It must be written to every room, would void acknowledged events that return from a mirror later, and a revoked server has no key to sign it |

The last design may be possible for a rotation. In version 3 there is a remedy that version 2 lacked: demoting or banning that server's moderators revokes whatever is signed in their names at any
older parents. A room that one of its users created must still be replaced.
