import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../../src/index.js";
import { createSocketClass, options, VirtualClock } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

test("of two joins in one millisecond, the second states the later time", async (context) => {
  const { sockets, WebSocket } = createSocketClass();
  const client = new Client({ ...options, clock: new VirtualClock(), WebSocket });
  const frozen = context.mock.method(Date, "now", () => 1_800_000_000_000);
  const calls = [client.startJoin("!first:a"), client.startJoin("!second:a")];
  frozen.mock.restore();
  await waitUntil("two dials", 5_000, () => sockets[1]);
  const joins = await Promise.all(sockets.map((socket) => socket.open()));
  const getTime = (roomId: string) => joins.find((join) => join.roomId === roomId)?.decidedAtUs ?? assert.fail();
  assert.ok(getTime("!second:a") > getTime("!first:a"));
  for (const call of calls) call.close();
});
