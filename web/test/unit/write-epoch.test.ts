import assert from "node:assert/strict";
import { test } from "node:test";
import type { WriteEpoch } from "../../src/generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "../../src/index.js";
import type * as writeEpoch from "../../src/write-epoch.js";
import { beginWrite } from "../../src/write-epoch.js";
import { joinCall, type ScriptedSocket } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

const serverUrl = "https://a.example";
const leavePath = "/rollcall.v1.RoomService/LeaveRoom";

async function readJoinEpoch(socket: ScriptedSocket, index: number): Promise<WriteEpoch | undefined> {
  const { body } = await waitUntil("a Join", 5_000, () => socket.listMessages("join")[index]);
  assert.equal(body.case, "join");
  return body.value.writeEpoch;
}

test("a Join supersedes only the writes that were abandoned before the application asked to join", async () => {
  const earlier = await joinCall();
  assert.equal(await readJoinEpoch(earlier.socket, 0), undefined);
  earlier.call.close();

  const write = beginWrite(serverUrl, leavePath);
  write?.abandon();
  const { call, socket, publicKey } = await joinCall();
  const stated = await readJoinEpoch(socket, 0);
  assert.deepEqual([stated?.clientId, stated?.epoch], [new URLSearchParams(write?.query).get("client"), 1n]);

  beginWrite(serverUrl, leavePath)?.abandon();
  socket.deliver({ case: "membershipEnded", value: { reason: LeaveReason.LEASE_EXPIRED, publicKey } });
  assert.deepEqual(await readJoinEpoch(socket, 1), stated);
  call.close();
});

test("a reloaded page supersedes the abandoned and the pending writes of its predecessor", async (context) => {
  const items = new Map<string, string>();
  const value = { getItem: (key: string) => items.get(key) ?? null, setItem: items.set.bind(items) };
  Object.defineProperty(globalThis, "sessionStorage", { value, configurable: true });
  context.after(() => Reflect.deleteProperty(globalThis, "sessionStorage"));
  let loadCount = 0;
  // A new query gives a new instance of the module.
  const loadPage = async () => (await import(`../../src/write-epoch.js?load=${loadCount++}`)) as typeof writeEpoch;
  const parseWrite = (write?: writeEpoch.Write) => {
    const query = new URLSearchParams(write?.query);
    return { clientId: query.get("client"), epoch: BigInt(query.get("epoch") ?? -1) };
  };

  const first = await loadPage();
  const abandoned = first.beginWrite(serverUrl, leavePath);
  abandoned?.abandon();
  const { clientId } = parseWrite(abandoned);
  const second = await loadPage();
  assert.deepEqual(second.getJoinEpoch(serverUrl), { clientId, epoch: 1n });
  const refused = second.beginWrite(serverUrl, leavePath);
  assert.deepEqual(parseWrite(refused), { clientId, epoch: 1n });

  assert.equal(refused?.handleStaleEpoch(), true);
  const pending = second.beginWrite(serverUrl, leavePath, refused);
  second.beginWrite(serverUrl, leavePath);
  const third = await loadPage();
  const expected = { clientId: parseWrite(pending).clientId, epoch: 2n + BigInt(pending?.margin ?? 0) };
  assert.deepEqual(parseWrite(third.beginWrite(serverUrl, leavePath)), expected);

  for (const key of items.keys()) items.set(key, "{");
  assert.equal(parseWrite((await loadPage()).beginWrite(serverUrl, leavePath)).epoch, 0n);
});
