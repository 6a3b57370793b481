// A user's rooms, a call's room and the event stream, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import { Code } from "@connectrpc/connect";
import { WebSocket } from "ws";
import { Client, createServices, JoinRule, type RoomState, watchEvents, watchMyRooms } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start();
const [north, south] = [cluster.getServer(0), cluster.getServer(1)];
const chair = createServices({ serverUrl: north.url, token: north.token });
const closeables: { close(): void }[] = [];

after(() => {
  for (const closeable of closeables) closeable.close();
  return cluster.stop();
});

test("an invitee is rung, survives a restart, answers, and sees the room's changes", async () => {
  const options = { serverUrl: south.url, token: await cluster.issueToken(1, "ann") };
  const myRooms = watchMyRooms(createServices(options));
  closeables.push(myRooms);
  assert.deepEqual(await myRooms.waitReady(), []);
  const userId = `@ann:${south.name}`;
  const { roomId } = await chair.rooms.createRoom({ name: "Budget" });
  await chair.rooms.inviteUser({ roomId, userId, ringUntil: timestampFromMs(Date.now() + 120_000) });
  await waitUntil("the ring", 10_000, () => myRooms.getRooms()[0]?.ring);
  const [ringing] = myRooms.getRooms();
  assert.deepEqual([ringing?.name, ringing?.membership], ["Budget", "invited"]);
  assert.equal(ringing?.inviterId, ringing?.ring?.callerId);

  const resumed = new Promise((resolve) => myRooms.on("change", resolve));
  await cluster.restartServer(1);
  await resumed;
  assert.equal(myRooms.getRooms()[0], ringing);

  const call = await new Client({ ...options, deviceId: "node", WebSocket }).join(roomId);
  closeables.push(call);
  assert.deepEqual([call.getRoom()?.name, call.getRoom()?.isLocked, call.getRoom()?.ownLevel], ["Budget", true, 0]);
  let state: RoomState | undefined;
  call.on("room", (changed) => (state = changed));
  await chair.rooms.setJoinRule({ roomId, joinRule: JoinRule.PUBLIC });
  await chair.rooms.setRoomSetting({ roomId, name: "invite_level", value: "7" });
  await chair.rooms.setPowerLevel({ roomId, userId, level: 50n });
  await waitUntil("the promotion", 10_000, () => state?.ownLevel === 50);
  assert.deepEqual([state?.isLocked, state?.settings.invite_level, state?.moderatorLevels[userId]], [false, "7", 50]);
  assert.equal(call.getRoom(), state);
  await waitUntil(
    "the list",
    10_000,
    () => myRooms.getRooms()[0]?.level === 50 && myRooms.getRooms()[0]?.callSize === 1,
  );
  assert.deepEqual([myRooms.getRooms()[0]?.membership, myRooms.getRooms()[0]?.ring], ["joined", undefined]);
});

test("a refused token ends the watch", async () => {
  await assert.rejects(watchMyRooms(createServices({ serverUrl: north.url, token: "invalid" })).waitReady(), {
    code: Code.Unauthenticated,
  });
});

test("watchEvents continues after a restart, and refuses a foreign cursor", async () => {
  const backend = createServices({ serverUrl: north.url, token: north.admin_token });
  const { roomId } = await chair.rooms.createRoom({});
  const names: string[] = [];
  let isFirst = true;
  for await (const { events } of watchEvents(backend, { roomIds: [roomId] }, { signal: AbortSignal.timeout(30_000) })) {
    names.push(...events.flatMap(({ event }) => (event?.content.case === "name" ? event.content.value.name : [])));
    if (names.includes("after")) break;
    if (isFirst) await chair.rooms.setRoomName({ roomId, name: "before" });
    isFirst = false;
    if (names.at(-1) !== "before" || events.length === 0) continue;
    await cluster.restartServer(0);
    await chair.rooms.setRoomName({ roomId, name: "after" });
  }
  assert.deepEqual(names, ["before", "after"]);
  await assert.rejects(watchEvents(backend, { cursor: "1-0000000000000002" }).next(), { code: Code.NotFound });
});
