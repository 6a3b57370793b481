# The bugs that were known in release 0.4

A model collected these 111 from the manual, the package READMEs and the journal. 29 are fixed, 72 are open with an expected-failure test, 7 are open without one,
one is traced, and 2 are [impossible to fix](../../docs/known-issues.md). A state links to the bug's file, its test, or its record. A bug that is partly fixed counts as open, unless it remains only beside release 0.4. Those without a test were not tried again.
Later finds are in the [areas](../README.md#bugs), and the open ones in the [README](../../README.md#known-issues).

| ID | Bug | State | Note |
| --- | --- | --- | --- |
| K1 | A snapshot loses a write that no mirror has | [Open, with a test](../../test/known-issues/snapshot-revives-a-membership) | Fixed for [restrictions and link uses](recovery/confirmed-ban-is-lost.md) |
| K2 | The only mirror with a write is unreachable at the start | [Open, with a test](../../test/known-issues/snapshot-revives-a-membership) | As K1 |
| K3 | A short disk loss undoes a removal | [Open, with a test](../../test/known-issues/short-outage-loses-a-removal) | [Fixed](recovery/confirmed-ban-is-lost.md) for a removal that has succeeded |
| K4 | A wipe precedes a ban's answer | [Open, with a test](../../test/known-issues/short-outage-loses-a-removal) | |
| K5 | A snapshot undoes an update | [Open, with a test](../../test/known-issues/snapshot-undoes-an-update) | |
| K6 | A mirror of 0.3 reports no rollback | [Fixed](upgrades/faults-beside-release-0.3.md) | |
| K7 | A snapshot of memory undoes mirrored writes | [Open, with a test](../../test/known-issues/memory-snapshot-undoes-a-ban) | |
| K8 | A rolled-back majority resumes a leaver | [Open, with a test](../../test/known-issues/rolled-back-majority-resumes-a-leaver) | |
| K9 | A retirement revokes an honest event | [Open, with a test](../../test/known-issues/retirement-revokes-a-ban) | [What was tried](federation/open-powers-of-one-server.md) |
| K10 | An event that lost in a fork of room version 2 stays lost | [Open, with a test](../../test/known-issues/version-2-fork-loses-a-lock) | Its case beside 0.3 is fixed |
| K11 | A late closing ends a later joiner | [Fixed](moderation/final-reason-is-withdrawn.md) | |
| K12 | A restart returns an ended member | [Fixed](moderation/final-reason-is-withdrawn.md) | |
| K13 | A promotion returns an ended member | [Fixed](moderation/final-reason-is-withdrawn.md) | |
| K14 | A peer of 0.3 lists a silent device | [Fixed](upgrades/faults-beside-release-0.3.md) | |
| K15 | A server that was behind added a leaver in a large run | [Fixed](overload/outdated-additions.md) | Reproduced in the simulation only |
| K16 | Held keys failed to decrypt in a large run | Open, no test | Not reproduced |
| K17 | Rosters disagree beside a crash loop | [Fixed](memberships/renewals-omit-a-loading-room.md) | Seed 815041 |
| K18 | A ghost after a lost lease and a slow load | [Fixed](../decisions/checking/seed-campaign.md#three-seeds-of-release-04) | Seed 810026 |
| K19 | A leaver in the first roster after a heal | [Open, with a test](../../test/known-issues/leaver-listed-after-a-heal) | [Fixed](overload/outdated-additions.md) for a request that follows the heal |
| K20 | A paused write adds a leaver | [Open, with a test](../../test/known-issues/paused-write-adds-a-leaver) | SDKs of 0.2 are now refused |
| K21 | A stale replica's answer releases a held addition | [Fixed](overload/outdated-additions.md) | |
| K22 | A long grace period shows a member whose leave was lost | [Fixed](recovery/unproven-members.md) | |
| K23 | A forwarded renewal returns a member whose leave was lost | [Open, with a test](../../test/known-issues/two-snapshots-return-a-leaver) | [Fixed](memberships/wiped-peer-lists-a-lost-leaver.md) for a server with evidence of its loss |
| K24 | A lost kick returns before the next join | [Open, with a test](../../test/known-issues/late-join-after-a-returned-kick) | The reason is now `ENTRY_EXPIRED` |
| K25 | Concurrent joins exceed `max_call_size` | [Open, with a test](../../test/known-issues/concurrent-joins-exceed-the-call-size) | |
| K26 | A lost suspension undoes a reinstatement | [Fixed](recovery/lost-suspension-undoes-a-reinstatement.md) | For a reinstatement that was saved |
| K27 | Release 0.3 repeats a lifted ban | [Fixed](upgrades/faults-beside-release-0.3.md) | |
| K28 | An unmeasured reboot refuses a waiting join | [Impossible](../../test/known-issues/reboot-refuses-a-waiting-join) | |
| K29 | An unmeasured reboot spares an overtaken join | [Impossible](../../test/known-issues/reboot-spares-an-overtaken-join) | |
| K30 | A removal from 0.3 has no age | [Fixed](upgrades/faults-beside-release-0.3.md) | |
| K31 | Release 0.3 answers a removal early | [Fixed](upgrades/faults-beside-release-0.3.md) | |
| K32 | A slow tab's join ends as `REPLACED` | [Open, with a test](../../test/known-issues/slow-lobby-join-is-replaced) | |
| K33 | A join just before a removal's receipt is refused once | [Open, with a test](../../test/known-issues/join-before-a-receipt-is-refused) | |
| K34 | A refusal names a lifted ban | [Open, with a test](../../test/known-issues/join-ends-for-a-lifted-ban) | |
| K35 | A lock dates departures by a wall clock | [Open, with a test](../../test/known-issues/lock-trusts-a-wall-clock) | [Fixed](moderation/lock-trusts-another-clock.md) for a constant error |
| K36 | Wall clocks decide floors | [Open, with a test](../../test/known-issues/slow-clock-loses-a-later-floor) | Fixed for [a floor's length](moderation/servers-disagree-on-a-timed-floor.md), and for [a later restriction](moderation/earlier-floor-outlasts-a-silence.md) |
| K37 | A long adoption delays a lease | [Fixed](nodes/long-adoption-delays-a-lease.md) | |
| K38 | `max_devices_per_user` is exceeded while an index is built | [Fixed](nodes/device-limit-during-a-migration.md) | |
| K39 | A revoked invitation stays listed | [Fixed](moderation/ended-invite-stays-listed.md) | |
| K40 | A guest's ban is not listed | [Fixed](moderation/event-stream-omits-restrictions.md) | |
| K41 | A kick of a misspelt ID succeeds | [Open, with a test](../../test/known-issues/kick-of-a-misspelt-id-succeeds) | Its case beside 0.3 is fixed |
| K42 | Ghosts and expiries in overlapping crash loops | [Open, no test](../decisions/failures/large-server-leads.md) | Never reproduced |
| K43 | A tester's P4 alerts in a crash loop | [Open, no test](nodes/nodes-leads.md) | Never reproduced |
| K44 | One violation of P7 on a starved worker | [Open, no test](../decisions/speed/generator-speed.md) | Never reproduced |
| K45 | A restart just after a peer's drops a live member | [Fixed](recovery/unproven-members.md) | |
| K46 | A stolen key before its retirement | [Open, with a test](../../test/known-issues/stolen-key-before-its-retirement) | Impossible before the report |
| K47 | A malicious retirement revokes bans | [Open, with a test](../../test/known-issues/retirement-revokes-a-ban) | [What was tried](federation/open-powers-of-one-server.md) |
| K48 | Withheld promotions delay a ban | [Open, with a test](../../test/known-issues/hostile-server-delays-a-ban) | [Fixed](federation/chain-of-promotions-delays-a-ban.md) once the receiver has the chain's first promotion |
| K49 | A grant exhausts the stamps | [Fixed](moderation/grant-exhausts-the-stamps.md) | Not beside a server of release 0.4 |
| K50 | Two servers split a room | [Open, with a test](../../test/known-issues/colluders-split-a-room) | |
| K51 | Colluding servers make a room slow for good | [Open, with a test](../../test/known-issues/colluders-slow-a-room) | [What was tried](federation/open-powers-of-one-server.md) |
| K52 | A former moderator's server withholds keys | [Open, with a test](../../test/known-issues/former-moderator-withholds-keys) | [Fixed](federation/former-moderator-withholds-keys.md) for keys, once the owner has demoted that moderator |
| K53 | A former owner's server takes the room back | [Open, with a test](../../test/known-issues/former-owner-takes-the-room-back) | [What was tried](federation/open-powers-of-one-server.md) |
| K54 | A server backdates a departed user's acts | [Open, with a test](../../test/known-issues/departed-moderator-backdates-a-ban) | [What was tried](federation/open-powers-of-one-server.md) |
| K55 | A withheld parent delays a lock | [Fixed](federation/withheld-parent-delays-a-lock.md) | |
| K56 | A malicious server's guests skip the waiting room | [Open, with a test](../../test/known-issues/server-admits-its-own-guests) | [What was tried](federation/open-powers-of-one-server.md) |
| K57 | A malicious server hides or keeps another's members | [Open, with a test](../../test/known-issues/false-refusal-hides-members) | And [one for the keeping](../../test/known-issues/replayed-runs-keep-members). False deletions are [fixed](federation/false-deletion-hides-an-origin.md). [What was tried](federation/open-powers-of-one-server.md) |
| K58 | A malicious server invents rings, and fills disks with history | [Open, with a test](../../test/known-issues/server-rings-without-a-limit) | And [one for the history](../../test/known-issues/server-fills-a-disk). A peer's rings are [bounded](federation/invented-rings.md). [What was tried](federation/open-powers-of-one-server.md) |
| K59 | A hostile mirror interrupts a server with each lost record | [Fixed](recovery/mirror-releases-records-singly.md) | At most 11 interruptions in a day |
| K60 | A thief fills the key archive | [Open, with a test](../../test/known-issues/thief-fills-the-key-archive) | [What was tried](federation/open-powers-of-one-server.md) |
| K61 | A change of `user_claim` in the upgrade from 0.3 goes unnoticed | [Open, with a test](../../test/known-issues/claim-changes-in-an-upgrade) | [What was tried](federation/open-powers-of-one-server.md) |
| K62 | A replayed mark delays a resume | [Open, with a test](../../test/known-issues/replayed-mark-delays-a-resume) | [Fixed](overload/replayed-resume-mark.md), except for a replay of the latest mark that has the device's address or overtakes it |
| K63 | A local user fills the operator's socket | [Fixed](commands/local-user-blocks-commands.md) | |
| K64 | LiveKit's cryptor plays replays, and its keys never expire | [Open, with a test](../../test/known-issues/native-cryptor-keeps-an-expired-key) | [Fixed](sdks/livekit-sfu-forges-frames.md) in browsers. Open with `NewLiveKitKeys`, whose cryptor is not in this repository |
| K65 | An invite needs no level in room version 3 | [Open, with a test](../../test/known-issues/member-invites-in-version-3) | [Fixed](upgrades/faults-beside-release-0.3.md) for honest servers |
| K66 | A member forges frames, and a home server invents devices | [Open, with a test](../../test/known-issues/member-forges-a-frame) | [What was tried](federation/open-powers-of-one-server.md) |
| K67 | A wipe before the first copy blocks the start | [Open, with a test](../../test/known-issues/wipe-before-the-first-copy) | |
| K68 | A reboot waits for a dead mirror | [Open, with a test](../../test/known-issues/reboots-wait-for-a-dead-mirror) | The promises require that wait |
| K69 | Exports fail without a read limit | [Open, with a test](../../test/known-issues/exit-without-a-read-limit) | |
| K70 | A former server blocks an empty room | [Open, with a test](../../test/known-issues/former-server-blocks-an-empty-room) | |
| K71 | Three of four `national` runs failed | [Open, no test](../decisions/speed/runs-on-many-machines.md) | [A further run failed](../decisions/checking/limits-on-separate-machines.md#further-questions) |
| K72 | Repeated pauses keep a server unready for 35 s | [Open, with a test](../../test/known-issues/repeated-pauses-await-a-lost-peer) | It is the cost of waiting for a distant peer's leaves (P3). A regular test bounds it |
| K73 | A failed graph page ends the process at its first load | [Fixed](recovery/failing-disk-ends-a-start.md) | |
| K74 | A join took 44 s, and expired devices returned late | [Open, no test](nodes/nodes-leads.md) | Never reproduced |
| K75 | A device that cannot receive loses its node | [Open, with a test](../../test/known-issues/blocked-device-loses-its-node) | Its absence from rosters is impossible to avoid |
| K76 | A disk loss with a long outage ends memberships | [Open, with a test](../../test/known-issues/disk-loss-ends-memberships) | |
| K77 | A short disk loss ends an offline device's membership | [Open, with a test](../../test/known-issues/offline-device-and-a-short-disk-loss) | |
| K78 | An earlier end of the call ends a rejoin | [Open, with a test](../../test/known-issues/earlier-call-end-ends-a-rejoin) | |
| K79 | Browsers stay on a hung node behind one name | [Open, with a test](../../test/known-issues/browser-behind-one-name) | |
| K80 | Chromium dials late after a power loss | [Open, with a test](../../test/known-issues/throttled-browser-dials-late) | |
| K81 | A device without a mark waits among joiners | [Open, with a test](../../test/known-issues/unmarked-device-in-overload) | |
| K82 | A flood of joiners mutes members | [Open, with a test](../../test/known-issues/flood-of-joiners-mutes-members) | |
| K83 | A node's loss under a packet limit | [Open, with a test](../../test/known-issues/node-loss-under-a-packet-limit) | |
| K84 | A sudden packet limit starts a lasting overload | [Open, with a test](../../test/known-issues/sudden-packet-limit) | |
| K85 | A hung lookup of the mark's subdomain delays a dial | [Open, with a test](../../test/known-issues/hung-lookup-delays-a-dial) | |
| K86 | A pause ends a call whose token has expired | [Open, with a test](../../test/known-issues/expired-token-ends-a-call) | |
| K87 | Wrongful leaves after losses of a majority | [Traced](../decisions/checking/seed-campaign.md#three-seeds-of-release-04) | The promises allow the rejoin of seed 810011. Seed 936002 is K75 |
| K88 | Quiet calls exceed the CPU | [Open, with a test](../../test/known-issues/quiet-calls-exceed-the-cpu) | |
| K89 | Slow resumes mute senders | [Open, with a test](../../test/known-issues/slow-resumes-mute-senders) | |
| K90 | A key arrives after its switch | [Open, with a test](../../test/known-issues/key-arrives-after-its-switch) | |
| K91 | A thin link or a sender's outage loses keys | Open, with tests for [the link](../../test/known-issues/keys-exceed-a-thin-link) and [the outage](../../test/known-issues/rotation-falls-into-an-outage) | |
| K92 | Joins are late in the failover of 100,000 devices | [Open, with a test](../../test/known-issues/failover-resumes-delay-a-join) | [Shortened](../decisions/failures/prepared-rooms.md) |
| K93 | A distant peer's events are late in a slow failover | [Open, with a test](../../test/known-issues/distant-peer-in-a-slow-failover) | |
| K94 | Repeated pauses of leaders | [Open, with a test](../../test/known-issues/repeated-leader-pauses) | |
| K95 | Rosters are late after a start from old disks | [Open, with a test](../../test/known-issues/late-mirror-repeats-the-grace-period) | The case of nodes with old disks did not show again in 16 simulated variants |
| K96 | Rosters and events are late when starts coincide | [Open, with a test](../../test/known-issues/coinciding-starts-delay-a-member) | The [link through a lost follower](nodes/link-through-a-lost-follower.md) is fixed. The third case has [a test](../../test/known-issues/distant-mirror-delays-a-start) |
| K97 | A slow load delays a roster | [Open, with a test](../../test/known-issues/slow-load-delays-a-roster) | |
| K98 | A restore on a thin link | [Open, with a test](../../test/known-issues/restore-on-a-thin-link) | [Fixed](recovery/dials-congest-a-thin-link.md) down to 32 kbit/s |
| K99 | A browser's backoff after an overload | [Open, with a test](../../test/known-issues/joiner-backoff-after-an-overload) | |
| K100 | Joiners of one call redial late | [Open, with a test](../../test/known-issues/joiners-of-one-call-redial-late) | |
| K101 | A late retry hint after a burst | [Open, with a test](../../test/known-issues/late-retry-hint-after-a-burst) | |
| K102 | A rising round trip gives `is_mirrored` false | [Fixed](recovery/receipt-gives-up-on-an-answering-mirror.md) | `TestReceiptWaitsForAMirrorThatKeepsAcknowledging` |
| K103 | A first join among 15,000 past members takes 10 s | [Open, with a test](../../test/known-issues/first-join-fetches-past-members) | [Shortened](federation/first-join-after-many-members.md) |
| K104 | A load balancer keeps requests on a hung node | [Open, with a test](../../test/known-issues/balancer-keeps-a-request-on-a-hung-node) | And [one for a knock](../../test/known-issues/balancer-keeps-a-knock-on-a-hung-node). Fixed for other requests over HTTP/2, which `load-balancer.test.ts` tests |
| K105 | A paused node delays an admission | [Fixed](sdks/paused-node-delays-an-admission.md) | `TestKnockerOnAPausedNodeLearnsOfItsAdmissionInTime`. Behind one URL it is part of K104 |
| K106 | Reconnections that no fault explains | [Open, with a test](../../test/known-issues/cut-causes-reconnections) | [Partly traced](overload/unplanned-reconnections.md). The benchmark's report counts them by time, node and error |
| K107 | Late keys on starved machines | [Open, no test](../decisions/failures/cpu-reserve.md) | Not traced |
| K108 | An erasure among a million stays is slow | [Open, with a test](../../test/known-issues/erasure-rewrites-the-whole-log) | |
| K109 | A concurrent demotion withdraws a final reason | [Fixed](moderation/final-reason-is-withdrawn.md) | |
| K110 | A guest returns after a reversed ban or rule | [Fixed](moderation/final-reason-is-withdrawn.md) | |
| K111 | A reversed lock withdraws a final reason | [Fixed](moderation/final-reason-is-withdrawn.md) | |
