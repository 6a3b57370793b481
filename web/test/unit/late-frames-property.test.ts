// HeldMembers on a downlink with seeded random delays.

import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { second } from "../../src/clock.js";
import { HeldMembers } from "../../src/late-frames.js";

const rosterFreshness = 5 * second;
const drawDuration = (max: number) => fc.integer({ min: 0, max });
const frameArbitrary = fc.record({
  gap: drawDuration(4 * second),
  stall: fc.oneof(fc.constant(0), fc.constant(0), drawDuration(7 * second)),
  transit: drawDuration(second),
  stay: drawDuration(20 * second),
  hasLeader: fc.constantFrom(true, true, true, false),
});

// Members of another server join and leave. The home server learns of each leave within 1 s, or later while it has no leader.
test("random delays add no member that has left, and every other one with its key", () => {
  const property = fc.property(
    drawDuration(8 * second),
    fc.array(frameArbitrary, { minLength: 40 }),
    (linkDelay, frames) => {
      const held = new HeldMembers();
      const [leaveTimes, roster] = [new Map<number, number>(), new Set<number>()];
      let [writtenAt, now] = [3_600 * second, 0];
      for (const [handle, { gap, stall, transit, stay, hasLeader }] of frames.entries()) {
        writtenAt += gap;
        now = Math.max(now, writtenAt + linkDelay + stall);
        const confirmedAt = writtenAt - transit;
        for (const [removed, leftAt] of leaveTimes) {
          if (hasLeader && leftAt <= confirmedAt) for (const table of [leaveTimes, roster, held]) table.delete(removed);
        }
        if (hasLeader) leaveTimes.set(handle, confirmedAt + 1 + stay);
        const { members, keys } = held.selectMembers(
          hasLeader ? [{ handle, origin: 2 }] : [],
          { confirmations: hasLeader ? [{ origin: 2, confirmedAtUs: BigInt(confirmedAt) }] : [], ages: [] },
          (member) => roster.has(member.handle),
          { writtenAt, convertTime: Number },
          now,
        );
        for (const member of members) {
          const delay = now - Math.min(leaveTimes.get(member.handle) ?? 0, writtenAt);
          assert.ok(delay <= rosterFreshness, `member ${member.handle} is added ${delay} µs after its leave or frame`);
          assert.ok(
            member.handle === handle || keys.some((record) => record.handle === member.handle),
            "a key is missing",
          );
          roster.add(member.handle);
        }
        held.holdKeys([{ handle, kind: "plain", index: 0n, ciphertext: new Uint8Array() }]);
        if (hasLeader && now - confirmedAt <= rosterFreshness) assert.equal(roster.size, leaveTimes.size);
      }
    },
  );
  fc.assert(property, { seed: 1, numRuns: 300 });
});

test("an outdated origin holds only its new members, and no other origin's confirmation releases them", () => {
  const held = new HeldMembers();
  const now = 3_600 * second;
  const selectHandles = (listed: { handle: number; origin: number }[], ageMs: number) =>
    held
      .selectMembers(
        listed,
        { confirmations: [{ origin: 1, confirmedAtUs: BigInt(now) }], ages: [{ origin: 2, ageMs }] },
        ({ handle }) => handle === 2,
        { writtenAt: now - second, convertTime: Number },
        now,
      )
      .members.map(({ handle }) => handle);
  const listed = [1, 2, 2].map((origin, index) => ({ handle: index + 1, origin }));
  assert.deepEqual(selectHandles(listed, 4001), [1, 2]);
  assert.equal(held.hasLateMember, false);
  assert.deepEqual(selectHandles([], 4001), []);
  assert.deepEqual(selectHandles([], 4000), [3]);
});
