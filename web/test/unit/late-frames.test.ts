// Frames that a retransmission has delayed, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { second } from "../../src/clock.js";
import { Client } from "../../src/client.js";
import { createSocketClass, joinCall, options, VirtualClock } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const createMember = (handle: number) => ({
  handle,
  userId: `@peer${handle}:b`,
  deviceId: "device",
  publicKey: new Uint8Array(32).fill(handle),
  applicationData: new Uint8Array(256),
});
const createAddition = (...handles: number[]) => ({
  body: { case: "delta" as const, value: { members: handles.map(createMember) } },
});

/** The answer to a keep-alive, written at `writtenAt`. */
const createConfirmation = (writtenAt: number) => ({
  stamp: { sentAtUs: 1n, notBeforeUs: BigInt(writtenAt) },
  messages: [{ body: { case: "delta" as const, value: { confirmations: [{ origin: 0, confirmedAtUs: 1n }] } } }],
});

/** Returns a call that has received nothing for 6.2 s, and the `stamp` of a frame from before that. */
async function joinStalledCall(context: TestContext) {
  const joined = await joinCall();
  context.after(() => joined.call.close());
  const userIds: string[] = [];
  joined.call.on("roster", (changes) => userIds.push(...changes.map(({ member }) => member.userId)));
  const stamp = { notBeforeUs: BigInt(joined.clock.now) };
  await joined.clock.advance(6.2 * second);
  return { ...joined, userIds, stamp };
}

for (const [name, messages] of Object.entries({
  "of two members": [createAddition(2, 3)],
  "of over 12 KB": [createAddition(...Array.from({ length: 100 }, (_, index) => index + 2))],
  "with an error": [createAddition(2, 3), { body: { case: "error" as const, value: {} } }],
})) {
  test(`a late frame ${name} adds no member that has left`, async (context) => {
    const { clock, socket, userIds, stamp } = await joinStalledCall(context);
    socket.deliverFrame({ stamp, messages });
    socket.deliverFrame({ stamp, messages: [{ body: { case: "delta", value: { removals: [{ handle: 2 }] } } }] });
    socket.deliverFrame(createConfirmation(clock.now));
    await waitUntil("a roster change", 5_000, () => userIds.includes("@peer3:b"));
    assert.ok(!userIds.includes("@peer2:b"), "the roster has added the departed member");
  });
}

test("a late frame adds no member before the end of the membership", async (context) => {
  const { call, socket, publicKey, userIds, stamp } = await joinStalledCall(context);
  socket.deliverFrame({ stamp, messages: [createAddition(2)] });
  socket.deliverFrame({ stamp, messages: [{ body: { case: "membershipEnded", value: { publicKey } } }] });
  await waitUntil("the end of the call", 5_000, () => call.getState().phase === "ended");
  assert.ok(!userIds.includes("@peer2:b"), "the roster has added the member");
});

test("a delay of under 5 s adds a member whose origin is confirmed", async (context) => {
  const { clock, socket, userIds, stamp } = await joinStalledCall(context);
  socket.deliverFrame({ stamp, messages: [createAddition(2)] });
  socket.deliverFrame(createConfirmation(clock.now - 4.3 * second));
  await waitUntil("the addition", 5_000, () => userIds.includes("@peer2:b"));
});

test("a standing delay of over 5 s holds only additions", async (context) => {
  const { call, clock, socket } = await joinStalledCall(context);
  const listUserIds = () =>
    call
      .getRoster()
      .map(({ userId }) => userId)
      .slice(1);
  socket.deliverFrame({ stamp: { notBeforeUs: BigInt(clock.now) }, messages: [createAddition(2)] });
  for (const message of [
    createAddition(3),
    createAddition(4),
    { body: { case: "delta" as const, value: { removals: [{ handle: 2 }, { handle: 3 }] } } },
    createAddition(5),
  ]) {
    await clock.advance(2 * second);
    const { stamp, messages } = createConfirmation(clock.now - 6 * second);
    socket.deliverFrame({ stamp, messages: [message, ...messages] });
  }
  socket.deliverFrame({ stamp: { notBeforeUs: BigInt(clock.now) } });
  await waitUntil("the removal", 5_000, () => listUserIds().length === 0);
  assert.match(String(call.getState().error), /too late/);
  socket.deliverFrame(createConfirmation(clock.now));
  await waitUntil("the additions", 5_000, () => listUserIds().length > 0);
  assert.deepEqual([listUserIds(), call.getState().phase], [["@peer4:b", "@peer5:b"], "joined"]);
});

test("a second stall in a row adds no member that has left", async (context) => {
  const { clock, socket, userIds, stamp: firstStamp } = await joinStalledCall(context);
  socket.deliverFrame({ stamp: firstStamp });
  const stamp = { notBeforeUs: BigInt(clock.now) };
  await clock.advance(6.2 * second);
  socket.deliverFrame({ stamp, messages: [createAddition(2, 3)] });
  socket.deliverFrame({ stamp, messages: [{ body: { case: "delta", value: { removals: [{ handle: 2 }] } } }] });
  socket.deliverFrame(createConfirmation(clock.now));
  await waitUntil("a roster change", 5_000, () => userIds.length > 0);
  assert.deepEqual(userIds, ["@peer3:b"]);
});

for (const hasEnded of [true, false]) {
  test(`a late first snapshot lists the own membership only if it lasts (hasEnded=${hasEnded})`, async (context) => {
    const [clock, { sockets, WebSocket }] = [new VirtualClock(), createSocketClass()];
    const call = new Client({ ...options, clock, WebSocket }).startJoin("!room:a");
    context.after(() => call.close());
    const kinds: string[] = [];
    call.on("roster", (changes) => kinds.push(...changes.map(({ kind }) => kind)));
    const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
    const { requestId, publicKey } = await socket.open();
    const stamp = { notBeforeUs: BigInt(clock.now) };
    await clock.advance(6.2 * second);
    const members = [{ handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey }];
    socket.deliverFrame({
      stamp,
      messages: [
        { body: { case: "snapshot", value: { members } } },
        { body: { case: "reply", value: { requestId, result: { case: "receipt", value: {} } } } },
      ],
    });
    if (hasEnded) {
      // The recent answer to a keep-alive overtakes the notice.
      socket.deliverFrame({
        stamp: { notBeforeUs: BigInt(clock.now) },
        messages: [{ body: { case: "delta", value: {} } }],
      });
      socket.deliverFrame({ stamp, messages: [{ body: { case: "membershipEnded", value: { publicKey } } }] });
      await waitUntil("the end of the call", 5_000, () => call.getState().phase === "ended");
    } else {
      socket.deliverFrame(createConfirmation(clock.now));
      await call.waitJoined();
      assert.equal(call.getRoster().length, 1);
    }
    assert.deepEqual(kinds, hasEnded ? [] : ["added"]);
  });
}
