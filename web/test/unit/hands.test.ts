// A raise of the hand whose reply is lost, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { joinCall, options, type ScriptedSocket } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

async function waitForUpdate(socket: ScriptedSocket, index: number) {
  const { requestId, body } = await waitUntil("an Update", 5_000, () => socket.listMessages("update")[index]);
  assert.equal(body.case, "update");
  return { ...body.value, requestId };
}

test("a repeated raise says so, and names the last acknowledged update", async () => {
  const { call, clock, sockets, socket, publicKey } = await joinCall();
  const eventId = new Uint8Array(32).fill(7);
  const firstRaise = call.raiseHand();
  const { requestId } = await waitForUpdate(socket, 0);
  socket.deliver({ case: "reply", value: { requestId, result: { case: "receipt", value: { eventId } } } });
  await firstRaise;
  call.raiseHand().catch(() => undefined);
  assert.equal((await waitForUpdate(socket, 1)).isRepetition, false);

  socket.dispatchEvent(new Event("close"));
  await clock.advance(1.1 * second);
  const next = await waitUntil("a redial", 5_000, () => sockets[1]);
  await next.open();
  const member = { handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey };
  next.deliver({ case: "snapshot", value: { members: [member] } });
  const { isRepetition, previousEventId } = await waitForUpdate(next, 0);
  assert.deepEqual([isRepetition, [...previousEventId]], [true, [...eventId]]);
  call.close();
});
