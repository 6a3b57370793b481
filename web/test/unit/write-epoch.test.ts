import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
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

/** Simulates the pages of one tab. Every page receives each event, and the newest one does last. */
function simulateTab(context: TestContext) {
  const items = new Map<string, string>();
  const sessionStorage = {
    getItem: (key: string) => items.get(key) ?? null,
    setItem: items.set.bind(items),
    removeItem: items.delete.bind(items),
  };
  const target = new EventTarget();
  const globals = { sessionStorage, addEventListener: target.addEventListener.bind(target) };
  for (const [name, value] of Object.entries(globals)) {
    Object.defineProperty(globalThis, name, { value, configurable: true });
    context.after(() => Reflect.deleteProperty(globalThis, name));
  }
  const sendEvent = (type: string) => target.dispatchEvent(Object.assign(new Event(type), { persisted: true }));
  // A new query gives a new instance of the module.
  const loadPage = async () =>
    (await import(`../../src/write-epoch.js?load=${crypto.randomUUID()}`)) as typeof writeEpoch;
  const reloadPage = () => {
    sendEvent("pagehide");
    return loadPage();
  };
  return { items, sendEvent, loadPage, reloadPage };
}

function parseWrite(write?: writeEpoch.Write) {
  const query = new URLSearchParams(write?.query);
  return { clientId: query.get("client"), epoch: BigInt(query.get("epoch") ?? -1) };
}

test("a reloaded page supersedes the abandoned and the pending writes of its predecessor", async (context) => {
  const { items, sendEvent, loadPage, reloadPage } = simulateTab(context);
  const first = await loadPage();
  const abandoned = first.beginWrite(serverUrl, leavePath);
  abandoned?.abandon();
  const { clientId } = parseWrite(abandoned);
  const second = await reloadPage();
  assert.deepEqual(second.getJoinEpoch(serverUrl), { clientId, epoch: 1n });
  const refused = second.beginWrite(serverUrl, leavePath);
  assert.deepEqual(parseWrite(refused), { clientId, epoch: 1n });

  assert.equal(refused?.handleStaleEpoch(), true);
  const pending = second.beginWrite(serverUrl, leavePath, refused);
  second.beginWrite(serverUrl, leavePath);
  const third = await reloadPage();
  const expected = { clientId: parseWrite(pending).clientId, epoch: 2n + BigInt(pending?.margin ?? 0) };
  assert.deepEqual(parseWrite(third.beginWrite(serverUrl, leavePath)), expected);

  sendEvent("pagehide");
  for (const key of items.keys()) items.set(key, "{");
  assert.equal(parseWrite((await loadPage()).beginWrite(serverUrl, leavePath)).epoch, 0n);
});

test("a page that gets the storage of a running page is another client", async (context) => {
  const { sendEvent, loadPage, reloadPage } = simulateTab(context);
  const { clientId } = parseWrite((await loadPage()).beginWrite(serverUrl, leavePath));
  const checkCopy = async () => {
    const copy = await loadPage();
    assert.equal(copy.getJoinEpoch(serverUrl), undefined);
    assert.notEqual(parseWrite(copy.beginWrite(serverUrl, leavePath)).clientId, clientId);
  };
  await checkCopy();
  await reloadPage();
  await checkCopy();
  sendEvent("pagehide");
  sendEvent("pageshow");
  await checkCopy();
});
