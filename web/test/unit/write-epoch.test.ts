import assert from "node:assert/strict";
import { test } from "node:test";
import type { WriteEpoch } from "../../src/generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "../../src/index.js";
import { beginWrite } from "../../src/write-epoch.js";
import { joinCall, type ScriptedSocket } from "../support/scripted-server.js";
import { parseWrite, simulateTab } from "../support/simulated-tab.js";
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

test("in Firefox, the next page supersedes earlier writes without an item from pagehide", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const { sendEvent, loadPage } = simulateTab(context, "Firefox/140.0");
  const { clientId } = parseWrite((await loadPage()).beginWrite(serverUrl, leavePath));
  sendEvent("beforeunload");
  const second = await loadPage();
  assert.deepEqual(second.getJoinEpoch(serverUrl), { clientId, epoch: 1n });

  sendEvent("beforeunload");
  context.mock.timers.tick(90_000);
  second.beginWrite(serverUrl, leavePath);
  assert.deepEqual((await loadPage()).getJoinEpoch(serverUrl), { clientId, epoch: 2n });
});

test("after a cancelled navigation, a copy of the tab has no higher epoch, and is later another client", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const { items, sendEvent, loadPage } = simulateTab(context, "Firefox/140.0");
  const page = await loadPage();
  const { clientId } = parseWrite(page.beginWrite(serverUrl, leavePath));
  sendEvent("beforeunload");
  assert.deepEqual((await loadPage()).getJoinEpoch(serverUrl), { clientId, epoch: 1n });
  assert.deepEqual(parseWrite(page.beginWrite(serverUrl, leavePath)), { clientId, epoch: 1n });

  context.mock.timers.tick(300_000);
  page.beginWrite(serverUrl, leavePath);
  assert.equal(items.size, 0);
});

test("other browsers store nothing for a navigation that may be cancelled", async (context) => {
  const { items, sendEvent, loadPage } = simulateTab(context);
  (await loadPage()).beginWrite(serverUrl, leavePath);
  sendEvent("beforeunload");
  assert.equal(items.size, 0);
});
