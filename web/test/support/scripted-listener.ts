// A listener whose updates a test applies and acknowledges, against a scripted server.

import assert from "node:assert/strict";
import { joinCall, options } from "./scripted-server.js";
import { waitUntil } from "./wait.js";

export const other = { handle: 2, userId: "@other:a", deviceId: "device", publicKey: new Uint8Array(32).fill(9) };

export async function joinListener() {
  const joined = await joinCall();
  const { clock, socket, publicKey } = joined;
  const own = { handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey };
  const getStamp = () => ({ sentAtUs: BigInt(clock.now), notBeforeUs: BigInt(clock.now) });
  /** Changes the own entry as the last Update asks, without its Reply. */
  const applyUpdate = async () => {
    const { body } = socket.listMessages("update").at(-1) ?? assert.fail();
    assert.equal(body.case, "update");
    const members = [{ ...own, isSender: body.value.isSender }, other];
    const value = { members, confirmations: [{ confirmedAtUs: BigInt(clock.now) }] };
    socket.deliverFrame({ stamp: getStamp(), messages: [{ body: { case: "delta", value } }] });
    const getOwnEntry = () => joined.call.getMember(joined.call.getMembershipId() ?? "");
    await waitUntil("the own entry's change", 5_000, () => getOwnEntry()?.isSender === body.value.isSender);
    await clock.advance(0);
  };
  const acknowledgeUpdate = async () => {
    const requestId = socket.listMessages("update").at(-1)?.requestId ?? 0;
    socket.deliver({ case: "reply", value: { requestId, result: { case: "receipt", value: {} } } });
    await clock.advance(0);
  };
  const waitForBundle = async () => {
    const { body } = await waitUntil("a key bundle", 5_000, () => socket.listMessages("keyBundle")[0]);
    assert.equal(body.case, "keyBundle");
    return body.value;
  };
  return { ...joined, own, getStamp, applyUpdate, acknowledgeUpdate, waitForBundle };
}
