# Room version 4: one setting event, and older servers refused

**Problem.** A room could state no rule beyond its levels and join rule, so any member could invite into a locked room through a modified server. Release 0.3 closes
the whole link on an unknown event, silently drops an unknown field, and rejects a directory with an unknown field.

## Settings

| Option | Result |
| --- | --- |
| A field of the power levels for each rule | Rejected. Proofs of bans depend on fixed required levels, and 0.3 would drop the field silently |
| An event type for each rule | Rejected. Each needs a room version |
| **One `RoomSetting` with a name, a value and `is_critical`** | Chosen. A new rule is a row in a table, and an older server resolves it without knowing it |

- A value is a level, a number or a text, so the auth rule "not above the sender's level" and the order of concurrent values need no table.
- A reset of a known setting states the default. An absent value has the number 0, so a concurrent `invite_level` of 10 would have beaten a reset to 50.
- `invite_level` was first to be checked only at an invite's parents. A server could then backdate an invite to a time when the level was 0. It is now a revoker in
  version 3's resolver, in the input that a join uses for the join rule. Proofs still check invites at level 0.
- The upgrade is never dropped. Otherwise a ban of its sender would leave settings in a room of version 3.

## Older servers

Three rules keep every event of version 4 from them.

1. A link needs the directory's minimum version. A publication that raises it first probes the peers, since it cannot be undone.
2. A room that was created with version 4 is withheld in both directions, and a summary from such a server is answered with a refusal that names it.
3. A server stores no peer's event that needs a version which neither the room nor the directory has. The first design lacked this. A rejected event is stored and served too, so any
   member's server could have planted a setting in a shared room, and so closed the honest servers' links with 0.3 again and again.

Mirrors and relays needed nothing: a mirror holds sealed records, and a relay carries TLS. A process test restores a room of version 4 from a mirror of 0.3.
