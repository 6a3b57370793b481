import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { getSwitchTime, type SenderState } from "../../src/keyring/policy.js";
import { Generation, Origin, type Peer, type PeerTable } from "../../src/keyring/state.js";

void test("a pending key that a stale origin lacks is repeated before the switch", () => {
  const now = 100 * second;
  const origin = Object.assign(new Origin(), { confirmedAt: now, owed: "both" as const, isReportAwaited: true });
  const createGeneration = (validity: number) => {
    const generation = new Generation(undefined as never, now - 5 * second, now, 0);
    generation.holdersByOrigin.set(origin, new Set<Peer>());
    return Object.assign(generation, { frozenUntil: now + validity, awaitedSince: generation.createdAt });
  };
  const table = { self: { origin }, peersById: new Map(), senderCount: 1 } as unknown as PeerTable;
  const pending = createGeneration(4.6 * second);
  const state: SenderState = { table, current: createGeneration(4.5 * second), pending };
  assert.ok(getSwitchTime(state, now) > now);

  Object.assign(origin, { owed: "none" });
  pending.awaitedSince = now;
  assert.equal(getSwitchTime(state, now), now + 2 * second);
});

void test("a call of few senders does not switch early while its server holds the own origin's confirmation", () => {
  const now = 100 * second;
  const origin = Object.assign(new Origin(), { owed: "both" as const, isReportAwaited: true });
  const createGeneration = () => {
    const generation = new Generation(undefined as never, now - 5 * second, now - 5 * second, 0);
    generation.holdersByOrigin.set(origin, new Set<Peer>());
    return generation;
  };
  const table = { self: { origin }, peersById: { size: 150 }, senderCount: 8 } as unknown as PeerTable;
  const current = Object.assign(createGeneration(), { frozenUntil: now + 4 * second, firstDepartureAt: 0 });
  assert.ok(getSwitchTime({ table, current, pending: createGeneration() }, now) > now);
});
