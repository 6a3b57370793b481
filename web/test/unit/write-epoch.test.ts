import assert from "node:assert/strict";
import { test } from "node:test";
import type { WriteEpoch } from "../../src/generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "../../src/index.js";
import { beginWrite } from "../../src/write-epoch.js";
import { joinCall, type ScriptedSocket } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const serverUrl = "https://a.example";

async function readJoinEpoch(socket: ScriptedSocket, index: number): Promise<WriteEpoch | undefined> {
  const { body } = await waitUntil("a Join", 5_000, () => socket.listMessages("join")[index]);
  assert.equal(body.case, "join");
  return body.value.writeEpoch;
}

test("a Join supersedes only the writes that were abandoned before the application asked to join", async () => {
  const earlier = await joinCall();
  assert.equal(await readJoinEpoch(earlier.socket, 0), undefined);
  earlier.call.close();

  const write = beginWrite(serverUrl);
  write.abandon();
  const { call, socket, publicKey } = await joinCall();
  const stated = await readJoinEpoch(socket, 0);
  assert.deepEqual([stated?.clientId, stated?.epoch], [new URLSearchParams(write.query).get("client"), 1n]);

  beginWrite(serverUrl).abandon();
  socket.deliver({ case: "membershipEnded", value: { reason: LeaveReason.LEASE_EXPIRED, publicKey } });
  assert.deepEqual(await readJoinEpoch(socket, 1), stated);
  call.close();
});
