import assert from "node:assert/strict";
import { test } from "node:test";
import { joinCall, options } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

test("an entry that the server has reverted is updated again", async () => {
  const { call, socket, publicKey } = await joinCall();
  const own = { handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey };
  const applicationData = Uint8Array.of(2);
  const deliverEntry = (entry: { isSender?: boolean; applicationData: Uint8Array }) =>
    socket.deliver({ case: "delta", value: { members: [{ ...own, ...entry }] } });
  const acknowledgeUpdate = async (index: number) => {
    const { requestId, body } = await waitUntil("an Update", 5_000, () => socket.listMessages("update")[index]);
    assert.equal(body.case, "update");
    assert.deepEqual([body.value.isSender, body.value.applicationData], [false, applicationData]);
    socket.deliver({ case: "reply", value: { requestId, result: { case: "receipt", value: {} } } });
    deliverEntry({ applicationData });
  };
  await Promise.all([call.update({ applicationData }), acknowledgeUpdate(0)]);
  deliverEntry({ applicationData: Uint8Array.of(1) });
  await acknowledgeUpdate(1);
  deliverEntry({ isSender: true, applicationData });
  await acknowledgeUpdate(2);
  // A further update is acknowledged only if no other is queued before it.
  await Promise.all([call.update({}), acknowledgeUpdate(3)]);
});
