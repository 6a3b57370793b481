import assert from "node:assert/strict";
import { test } from "node:test";

import { create } from "@bufbuild/protobuf";

import { MemberSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "../../src/generated/rollcall/v1/event_pb.js";
import { Roster } from "../../src/roster.js";

const formatId = (handle: number): string => handle.toString(16).padStart(16, "0").padEnd(64, "f");

test("a resume reports the last 256 removals on the home server", () => {
  const roster = new Roster(formatId(1), () => undefined);
  const addAndRemove = (handle: number, userId: string, reason: LeaveReason): void => {
    roster.setMember(formatId(handle), create(MemberSchema, { handle, userId }));
    roster.removeMember(handle, reason, BigInt(100 + handle));
  };
  roster.setMember(formatId(1), create(MemberSchema, { handle: 1, userId: "@own:a.test" }));
  addAndRemove(2, "@other:a.test", LeaveReason.HANG_UP);
  addAndRemove(3, "@other:b.test", LeaveReason.LEASE_EXPIRED);
  addAndRemove(4, "@other:a.test", LeaveReason.REMOVED_FROM_ROOM);
  assert.deepEqual(roster.departedPrefixes, [2n, 4n]);
  assert.deepEqual(roster.departureProofs, [102n, 104n]);
  for (let handle = 5; handle < 5 + 256; handle++) addAndRemove(handle, "@other:a.test", LeaveReason.LEASE_EXPIRED);
  assert.deepEqual([roster.departedPrefixes.length, roster.departedPrefixes[0]], [256, 5n]);
});

test("adding a member does not compute its prefix", (context) => {
  const roster = new Roster(formatId(1), () => undefined);
  const message = create(MemberSchema, { handle: 1, userId: "@user:a.test" });
  const convertToBigInt = context.mock.method(globalThis, "BigInt");
  roster.setMember(formatId(1), message);
  assert.equal(convertToBigInt.mock.callCount(), 0);
});

test("a member that a snapshot lacks is reported, unless it is added again", () => {
  const roster = new Roster(formatId(1), () => undefined);
  const add = (handle: number): boolean =>
    roster.setMember(formatId(handle), create(MemberSchema, { handle, userId: "@user:a.test" }));
  [1, 2, 3].forEach(add);
  roster.retainMembers(new Set([formatId(1)]), false);
  assert.deepEqual(roster.departedPrefixes, [2n, 3n]);
  add(2);
  assert.deepEqual(roster.departedPrefixes, [3n]);
});

test("a member that a whole snapshot lacks gets no final reason", () => {
  const roster = new Roster(formatId(1), () => undefined);
  for (const handle of [1, 2])
    roster.setMember(formatId(handle), create(MemberSchema, { handle, userId: "@user:a.test" }));
  roster.retainMembers(new Set([formatId(1)]), false);
  const reasons = roster.takeChanges().flatMap((change) => (change.kind === "removed" ? change.reason : []));
  assert.deepEqual(reasons, [LeaveReason.OUT_OF_VIEW]);
});

test("a member that a summary's snapshot lacks has not departed", () => {
  const roster = new Roster(formatId(1), () => undefined);
  for (const handle of [1, 2])
    roster.setMember(formatId(handle), create(MemberSchema, { handle, userId: "@user:a.test" }));
  roster.retainMembers(new Set([formatId(1)]), true);
  assert.deepEqual(roster.departedPrefixes, []);
});
