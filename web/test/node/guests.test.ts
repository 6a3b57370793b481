// Guest links and the waiting room, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  Client,
  createServices,
  DenialCause,
  formatGuestUrl,
  JoinRule,
  MemberKind,
  parseGuestUrl,
  redeemGuestLink,
  ServerError,
  waitForAdmission,
  watchKnocks,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start();
after(() => cluster.stop());

const hasCause = (cause: DenialCause) => (error: unknown) =>
  error instanceof ServerError && error.denial?.cause === cause;

test("a redemption whose response is lost takes one use of its link", async (t) => {
  const { url: serverUrl, token } = cluster.getServer(0);
  const chair = createServices({ serverUrl, token });
  const { roomId } = await chair.rooms.createRoom({ name: "Hall", joinRule: JoinRule.PUBLIC });
  const { link } = await chair.guests.createGuestLink({ roomId, maxUses: 1 });
  const redeemLink = () => redeemGuestLink({ serverUrl, roomId, secret: link?.secret ?? "", name: "Ada" });
  const originalFetch = fetch;
  let redemptionCount = 0;
  t.mock.method(globalThis, "fetch", async (...parameters: Parameters<typeof fetch>) => {
    const response = await originalFetch(...parameters);
    if (!response.url.includes("/RedeemGuestLink") || ++redemptionCount > 1) return response;
    await response.arrayBuffer();
    throw new TypeError("fetch failed");
  });
  await redeemLink();
  assert.equal(redemptionCount, 2);
  await assert.rejects(redeemLink(), hasCause(DenialCause.LINK_USED_UP));
});

test("guests knock, and are admitted, refused or withdraw", async (t) => {
  const { url: serverUrl, token } = cluster.getServer(0);
  const chair = createServices({ serverUrl, token });
  const { roomId } = await chair.rooms.createRoom({ name: "Hall", joinRule: JoinRule.PUBLIC });
  const { link } = await chair.guests.createGuestLink({ roomId, maxUses: 3 });
  const parsed = parseGuestUrl(formatGuestUrl(serverUrl, roomId, link?.secret ?? ""));
  assert.deepEqual(parsed, { serverUrl, roomId, secret: link?.secret });
  assert.ok(parsed);

  let names: string[] = [];
  const stopWatch = new AbortController();
  const watch = (async () => {
    for await (const { knocks } of watchKnocks(chair, roomId, { signal: stopWatch.signal })) {
      names = knocks.map(({ name }) => name).sort();
    }
  })();
  t.after(() => stopWatch.abort());

  const knock = async (name: string, signal = t.signal) => {
    const guest = await redeemGuestLink({ ...parsed, name });
    const answer = waitForAdmission(createServices({ serverUrl, token: guest.token }), roomId, { signal });
    answer.catch(() => undefined);
    return { ...guest, answer };
  };
  const withdrawal = new AbortController();
  const [ada, bob, cleo] = [await knock("Ada"), await knock("Bob"), await knock("Cleo", withdrawal.signal)];
  assert.equal(ada.roomName, "Hall");
  await assert.rejects(knock("Dan"), hasCause(DenialCause.LINK_USED_UP));
  await waitUntil("three knocks", 10_000, () => names.join() === "Ada,Bob,Cleo");
  const client = new Client({ serverUrl, token: ada.token, deviceId: "phone", WebSocket });
  await assert.rejects(client.join(roomId), hasCause(DenialCause.MUST_KNOCK));

  await chair.guests.refuseKnocks({ roomId, userIds: [bob.userId] });
  await assert.rejects(bob.answer, hasCause(DenialCause.KNOCK_REFUSED));
  await chair.guests.admitKnocks({ roomId, userIds: [ada.userId] });
  await ada.answer;
  withdrawal.abort();
  await assert.rejects(cleo.answer, { name: "AbortError" });
  await waitUntil("an empty waiting room", 30_000, () => names.length === 0);
  stopWatch.abort();
  await watch;

  const call = await client.join(roomId, {}, AbortSignal.timeout(10_000));
  t.after(() => call.close());
  assert.deepEqual(
    call.getRoster().map(({ name, kind }) => [name, kind]),
    [["Ada", MemberKind.GUEST]],
  );
});
