// Refused tokens and connections, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { Client, ErrorCode } from "../../src/index.js";
import { createSocketClass, joinCall, options, VirtualClock } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

function createClient(userId = options.userId) {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  return { client: new Client({ ...options, userId, clock, WebSocket }), clock, sockets };
}

test("a join with another user's token hangs up before it fails", async () => {
  const { client, sockets } = createClient("@other:a");
  const call = client.startJoin("!room:a");
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  await socket.open();
  await assert.rejects(call.waitJoined(), /the token belongs to @user:a/);
  assert.equal(socket.listMessages("leave").length, 1);
});

test("a suspend between two token refusals ends no call", async () => {
  const { call, clock, sockets, socket } = await joinCall({ token: () => "token" });
  socket.dispatchEvent(new Event("close"));
  await clock.advance(second);
  sockets[1]?.dispatchEvent(new Event("open"));
  const refuseToken = async (gap: number) => {
    clock.now += gap;
    sockets[1]?.deliver({ case: "error", value: { code: ErrorCode.TOKEN_EXPIRED } });
    await clock.advance(0);
    return call.getState().phase;
  };
  await refuseToken(0);
  assert.equal(await refuseToken(60 * second), "reconnecting");
  for (let count = 1; count < 15; count++) assert.equal(await refuseToken(second), "reconnecting");
  assert.equal(await refuseToken(second), "ended");
});

test("a lobby dials again after the server's retry hint", async () => {
  const { client, clock, sockets } = createClient();
  client.connect();
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  socket.dispatchEvent(new Event("open"));
  socket.deliver({ case: "error", value: { code: ErrorCode.UNAVAILABLE, retryAfterMs: 10_000 } });
  socket.dispatchEvent(new Event("close"));
  await clock.advance(9.9 * second);
  assert.equal(sockets.length, 1);
  await clock.advance(0.2 * second);
  assert.equal(sockets.length, 2);
});
