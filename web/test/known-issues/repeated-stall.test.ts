// An expected failure: see test/known-issues/repeated-stall-adds-a-leaver.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { joinCall } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

test("a second delay in a row adds no member that has left", async (context) => {
  const { call, clock, socket } = await joinCall();
  context.after(() => call.close());
  const userIds: string[] = [];
  call.on("roster", (changes) => userIds.push(...changes.map(({ member }) => member.userId)));
  const members = [
    { handle: 2, userId: "@peer2:b", deviceId: "device", publicKey: new Uint8Array(32).fill(2) },
    { handle: 3, userId: "@peer3:b", deviceId: "device", publicKey: new Uint8Array(32).fill(3) },
  ];
  const notBeforeUs = BigInt(clock.now);
  await clock.advance(6.2 * second);
  socket.deliverFrame({ stamp: { notBeforeUs } });
  const stamp = { notBeforeUs: BigInt(clock.now) };
  await clock.advance(6.2 * second);
  socket.deliverFrame({ stamp, messages: [{ body: { case: "delta", value: { members } } }] });
  socket.deliverFrame({ stamp, messages: [{ body: { case: "delta", value: { removals: [{ handle: 2 }] } } }] });
  socket.deliverFrame({ stamp: { notBeforeUs: BigInt(clock.now) } });
  await waitUntil("a roster change", 5_000, () => userIds.length > 0);
  assert.ok(!userIds.includes("@peer2:b"), "the roster has added the departed member");
});
