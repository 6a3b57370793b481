import assert from "node:assert/strict";
import { test } from "node:test";

import { create } from "@bufbuild/protobuf";

import { second } from "../../src/clock.js";
import { Connection } from "../../src/connection.js";
import { MemberSchema, RosterDeltaSchema, RosterSnapshotSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "../../src/generated/rollcall/v1/event_pb.js";
import { computeMembershipId, generateIdentityKey } from "../../src/identity.js";
import { Membership } from "../../src/membership.js";

async function createFixture() {
  const clock = {
    now: second,
    getTime: () => clock.now,
    getActiveTime: () => clock.now,
    startTimer: () => () => undefined,
  };
  const device = { userId: "@own:a.test", deviceId: "phone" };
  const membership = await Membership.create({
    ...device,
    roomId: "!room:a.test",
    identityKey: await generateIdentityKey(),
    clock,
    leftIds: new Set(),
    findPin: () => undefined,
    sendKeepAlive: () => undefined,
    skipsFirstKeyWait: () => false,
    onChange: () => undefined,
    onKeyChange: () => undefined,
    onError: assert.ifError,
  });
  const members = [
    create(MemberSchema, { ...device, handle: 1, origin: 1, publicKey: membership.credentials.publicKey }),
    create(MemberSchema, {
      userId: "@other:b.test",
      deviceId: "phone",
      handle: 2,
      origin: 2,
      isSender: true,
      publicKey: new Uint8Array(32),
    }),
  ];
  const getDates = () => ({ writtenAt: clock.now, convertTime: Number });
  const applySnapshot = () =>
    membership.applySnapshot(
      Object.create(Connection.prototype) as Connection,
      create(RosterSnapshotSchema, { members }),
      getDates(),
    );
  return { clock, membership, members, getDates, applySnapshot };
}

for (const [reason, expectedCount] of [
  [LeaveReason.HANG_UP, 1],
  [LeaveReason.ENTRY_EXPIRED, 2],
  [LeaveReason.REMOVED_FROM_ROOM, 2],
] as const) {
  test(`a remote member that is listed again after ${LeaveReason[reason]} gives a roster of ${expectedCount}`, async () => {
    const { membership, members, getDates, applySnapshot } = await createFixture();
    await applySnapshot();
    await membership.applyDelta(create(RosterDeltaSchema, { removals: [{ handle: 2, reason }] }), getDates());
    await membership.applyDelta(create(RosterDeltaSchema, { members }), getDates());
    assert.equal(membership.roster.listRecords().length, expectedCount);
    await applySnapshot();
    assert.equal(membership.roster.listRecords().length, expectedCount);
  });
}

test("only a confirmation restarts the unconfirmed time", async () => {
  const { clock, membership, getDates, applySnapshot } = await createFixture();
  await applySnapshot();
  clock.now += 4 * second;
  await membership.applyDelta(create(RosterDeltaSchema), getDates());
  assert.equal(membership.getUnconfirmedMs(), 4_000);
  await membership.applyDelta(create(RosterDeltaSchema, { confirmations: [{ origin: 1 }] }), getDates());
  clock.now += second;
  assert.equal(membership.getUnconfirmedMs(), 1_000);
});

test("the lease counts from the last keep-alive that the server dates", async () => {
  const { clock, membership, getDates, applySnapshot } = await createFixture();
  await applySnapshot();
  assert.equal(membership.getLeaseAgeMs(), 0);
  const keepAliveAtUs = BigInt(clock.now);
  clock.now += 4 * second;
  await membership.applyDelta(create(RosterDeltaSchema, { keepAliveAtUs }), getDates());
  clock.now += second;
  await membership.applyDelta(create(RosterDeltaSchema, { confirmations: [{ origin: 1 }] }), getDates());
  assert.equal(membership.getLeaseAgeMs(), 5_001);
});

test("the keys of a member that a snapshot omits are unused until it returns", async () => {
  const { membership, members, applySnapshot } = await createFixture();
  await applySnapshot();
  const senderCount = membership.ring.receiver.listSenders().length;
  const omitted = members.splice(1);
  await applySnapshot();
  assert.equal(membership.ring.receiver.listSenders().length, senderCount - 1);
  const id = await computeMembershipId("!room:a.test", omitted[0] ?? assert.fail());
  await assert.rejects(membership.ring.receiver.decrypt(id, new Uint8Array(32)), { code: "unknown-sender" });
  members.push(...omitted);
  await applySnapshot();
  assert.equal(membership.ring.receiver.listSenders().length, senderCount);
});
