import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { Diagnostician } from "../../src/diagnostics.js";
import { LeaveReason } from "../../src/generated/rollcall/v1/event_pb.js";
import { Origin } from "../../src/keyring/state.js";
import type { Membership } from "../../src/membership.js";
import type { Member } from "../../src/roster.js";

const createMember = (userId: string, isSender = true) => ({ id: userId, userId, isSender }) as Member;
const table = { self: { origin: new Origin() }, peersById: new Map() };
const loneListener = { ring: { isSender: false, sender: { table } } } as unknown as Membership;

test("an expired sender is cut off until its server has a member again, and for at most ten minutes", () => {
  const diagnostician = new Diagnostician();
  const listCauses = (now: number) =>
    diagnostician
      .diagnoseCall(loneListener, { now, isConnected: true, refusal: "not-sender" })
      .senders.map(({ member, cause }) => `${member.userId} ${cause}`);
  const reason = LeaveReason.ENTRY_EXPIRED;
  diagnostician.applyChanges(
    [
      { kind: "removed", member: createMember("@a:north"), reason },
      { kind: "removed", member: createMember("@b:south"), reason },
      { kind: "removed", member: createMember("@listener:south", false), reason },
      { kind: "removed", member: createMember("@leaver:south"), reason: LeaveReason.HANG_UP },
    ],
    0,
  );
  assert.deepEqual(listCauses(second), ["@a:north cut-off", "@b:south cut-off"]);
  diagnostician.applyChanges([{ kind: "added", member: createMember("@c:north") }], second);
  assert.deepEqual(listCauses(599 * second), ["@b:south cut-off"]);
  assert.deepEqual(listCauses(600 * second), []);
});
