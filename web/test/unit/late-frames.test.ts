// Frames that a retransmission has delayed, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { joinCall } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

test("a late frame adds no member that has left", async () => {
  const { call, clock, socket } = await joinCall();
  const userIds: string[] = [];
  call.on("roster", (changes) => userIds.push(...changes.map(({ member }) => member.userId)));
  const members = [2, 3].map((handle) => ({
    handle,
    userId: `@peer${handle}:b`,
    deviceId: "device",
    publicKey: new Uint8Array(32).fill(handle),
  }));
  const stamp = { notBeforeUs: BigInt(clock.now) };
  await clock.advance(6.2 * second);
  socket.deliverFrame({ stamp, messages: [{ body: { case: "delta", value: { members } } }] });
  socket.deliverFrame({ stamp, messages: [{ body: { case: "delta", value: { removals: [{ handle: 2 }] } } }] });
  socket.deliverFrame({ stamp: { notBeforeUs: BigInt(clock.now) } });
  await waitUntil("a roster change", 5_000, () => userIds.length > 0);
  assert.deepEqual(userIds, ["@peer3:b"]);
  call.close();
});
