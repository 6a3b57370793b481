# Migrating rooms of version 2

**Problem.** Version 2 loses events at forks. Release 0.3 computed what version 3 would have kept, enforced that privately, and signed repetitions, which version 2
could lose again. That took about 1,300 lines with the negotiation of versions, and ten known issues remained. One unreached server kept a whole new federation at version 2.

**Decision.** Every peer runs at least release 0.3, new rooms have version 3, and a room of version 2 is upgraded before its next control event.
[The manual](../../../docs/rooms.md#room-versions) has the rules, and `internal/room/migration.go` the invariant.

## Where to sign the upgrade

The first three rows were measured on a prototype, with 5,000 random histories.

| Option | Result |
| --- | --- |
| Always at the heads | Makes losses final: 296 histories had a ban that only an earlier upgrade restored, and release 0.3 enforces those |
| Always at the baseline, the server's last event with nothing left to repeat | Lifts a stored ban in 89 histories, since version 3 drops some promotions that version 2 keeps |
| At the baseline if any value becomes more restrictive | Lowering the promoted user's level counts, and lifts that user's ban |
| At the baseline if that lifts nothing, else at the heads with a stored list of refusals | A server that returns with an upgrade at its stale heads still lifts the ban. The list is lost with the disk, and an entering server lacks it |
| The same, with the list derived from the graph (chosen) | See below |

Each baseline, each upgrade and each server's last event of version 2 that an upgrade has missed is a point at which some server changed, or would have changed, from version 2 to 3. A restriction that wins under any one of them is retained. That is a
function of the graph, so it needs no row, no mirror record and no message, and it covers the late upgrade. `TestMigrationLiftsNoRestriction` checked 13,658 restrictions in 3,000
histories with up to five upgrades each. None was lifted, and the reviews after those upgrades retained 591.

Release 0.3 checked its private list in each read, write, join and rejoin. Now the target's server signs that user's own leave or demotion, which needs no moderator and which
release 0.3 applies too. One check remains, in the authorisation of a local join or invite. The price is a second kind of event that a server signs in a user's name.

## What failed, and what remains

- An unban of a retained ban was first to be written as a kick, as release 0.3 does. An ordinary kick would then lift the ban. It is now a ban and an unban.
- Upgrading ahead of a peer's events, as release 0.3 does, is exactly the stale upgrade of a returning server. The upgrade now follows them, in the same commit.
- The first version counted only upgrades and each server's deepest baseline. A stale upgrade that was the only one then lifted a ban for good, since release 0.2 marks no baseline, and 0.3
  moves its baseline past the upgrade. The random test missed that, because its first upgrade knew the whole history. See `TestStaleUpgradeLiftsNoBanOfAnOlderServer`.
- It also took a repetition of release 0.3 for a new decision, so the migration restored a lock that a moderator had lifted. A repetition now has its original's position (`TestMigrationRestoresNoSupersededRepetition`).
  One that is concurrent with an upgrade still wins, but [no supported release signs one](../interfaces/end-of-release-0.3.md).
- An event that had lost before every baseline stays lost, as it was under release 0.3.
- A server of release 0.3 enforces only its own list. It admits its own user after a late upgrade has lifted the ban, until a moderator repeats that or the server is upgraded.
  Upgraded servers withhold keys from that user. They do not hide the entry, or rosters would differ.

**Cost in availability.** None for a request: a control event waits for no peer. A load of a room that forked under version 2 scans the graph once. It resolves the graph once more for each of those
points only if the state lacks some restriction. A server of release 0.2 has no links until it is upgraded, and a first start beside one exits before it converts the store.

## Invites

A member's refused invite showed that a named user was joined, and any member could bring an outsider into a locked room. Only the sender's server now checks the level. Changing the
auth rules would make this release reject events that release 0.3 accepts. Refusing the invitee's join on its own server would void acknowledged invites, and stop no server that wants to admit its user.
