# Decisions: rosters, rooms, the control graph and retention

| Entry | Decision |
| --- | --- |
| [sticky-and-delayed-events](sticky-and-delayed-events.md) | What came from Matrix, and what changed |
| [renewals](renewals.md) | One renewal for each server, not a refresh event for each entry |
| [replication](replication.md) | Numbered streams, marks and checkpoints |
| [state-resolution](state-resolution.md) | Work in proportion to the fork |
| [graph-contents](graph-contents.md) | Event contents are paged, and the page cache has a cap |
| [large-graphs](large-graphs.md) | A huge graph has bounded memory and stalls no other room, and a revocation ends a split |
| [graph-turns](graph-turns.md) | Origins, rooms and loads take turns, and a snapshot is written in chunks |
| [timely-bans](timely-bans.md) | A ban applies by its proof, before it is attached |
| [required-intents](required-intents.md) | Room version 2 rejects an event that differs from its intent |
| [graph-loading](graph-loading.md) | A long fork loads in linear time |
| [flat-memory](flat-memory.md) | Idle pages of a graph move to disk |
| [commit-pipeline](commit-pipeline.md) | One mutex, and effects held back until the fsync |
| [event-loop](event-loop.md) | One event loop, with pure state machines |
| [graph-jobs](graph-jobs.md) | Large graphs are resolved by jobs |
| [stale-requests](stale-requests.md) | An old request never overrides a later decision |
| [retention](retention.md) | Expiry and erasure of attendance |
| [core-layout](core-layout.md) | The loaded rooms are a package of their own |
| [elapsed-clock](elapsed-clock.md) | A durable clock for ages |
| [join-order](join-order.md) | The order of joins and removals on the elapsed clock |
| [reboot-downtime](reboot-downtime.md) | Peers measure the downtime of a reboot |
| [room-sync](room-sync.md) | One state machine decides whether a room is complete enough |
| [room-version-2-migration](room-version-2-migration.md) | Migrating rooms of version 2 |
| [unconfirmed-dates](unconfirmed-dates.md) | An unconfirmed date deletes and discloses nothing |
| [unproved-bans](unproved-bans.md) | Failing closed against hostile servers |
| [attendees](attendees.md) | Attendees write no control event |
| [erasure-by-index](erasure-by-index.md) | Erasure and export by an index |
| [joins-in-transit](joins-in-transit.md) | A removal and a join in transit |
| [key-retirement](key-retirement.md) | The retirement of stolen keys |
| [room-version-4](room-version-4.md) | Room version 4: one setting event, and older servers refused |
| [summary-rosters](summary-rosters.md) | Summary rosters |
| [guests](guests.md) | Guests, knocks and admissions |
| [invitations](invitations.md) | Room lists, invitations and rings |
| [lost-joins](lost-joins.md) | A resume restores its lost join |
| [room-transfer](room-transfer.md) | The transfer of a room |
| [stage](stage.md) | The stage: grants as call events |
| [durable-restrictions](durable-restrictions.md) | Bans and silences are as durable as room state |
| [binding-removals](binding-removals.md) | A final reason implies a leave |
| [ended-rights](ended-rights.md) | A floor, admission or link stays ended |
| [trusted-names](trusted-names.md) | Trusted names, and several providers |
