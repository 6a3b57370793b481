// A listener that becomes a sender, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { joinCall, options } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const plaintext = Uint8Array.of(1);

/** Returns a call with one other member, once its update is acknowledged and its first key is sent. */
async function startSending() {
  const { call, clock, socket, publicKey } = await joinCall();
  const nowUs = BigInt(clock.now);
  const own = { handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey, isSender: true };
  const other = { handle: 2, userId: "@other:a", deviceId: "device", publicKey: new Uint8Array(32).fill(9) };
  const update = { isDone: false };
  void call.update({ isSender: true }).then(() => (update.isDone = true));
  const requestId = socket.listMessages("update")[0]?.requestId ?? 0;
  socket.deliverFrame({
    stamp: { sentAtUs: nowUs, notBeforeUs: nowUs },
    messages: [
      { body: { case: "delta", value: { members: [own, other], confirmations: [{ confirmedAtUs: nowUs }] } } },
      { body: { case: "reply", value: { requestId, result: { case: "receipt", value: {} } } } },
    ],
  });
  const { body } = await waitUntil("a key bundle", 5_000, () => socket.listMessages("keyBundle")[0]);
  assert.equal(body.case, "keyBundle");
  return { call, clock, socket, update, bundle: body.value };
}

test("a former listener encrypts once its first key is reported", async () => {
  const { call, clock, socket, update, bundle } = await startSending();
  await assert.rejects(call.encrypt(plaintext), { code: "not-sender" });
  assert.deepEqual([update.isDone, bundle.canDeferReport], [false, false]);
  let keyEventCount = 0;
  call.on("senderKey", () => keyEventCount++);
  socket.deliver({ case: "deliveryReport", value: { reportId: bundle.reportId, origins: [0] } });
  await clock.advance(0);
  assert.deepEqual([update.isDone, keyEventCount], [true, 1]);
  await call.encrypt(plaintext);
});

test("a former listener waits less than 5 s for the report", async () => {
  const { call, clock, update } = await startSending();
  await clock.advance(4.7 * second);
  assert.equal(update.isDone, false);
  await clock.advance(0.1 * second);
  assert.equal(update.isDone, true);
  await call.encrypt(plaintext);
});
