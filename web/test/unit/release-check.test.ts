// `createServices` against a server that routes like release 0.3.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { timestampFromMs } from "@bufbuild/protobuf/wkt";
import { Code } from "@connectrpc/connect";
import { createServices } from "../../src/index.js";

test("a request that release 0.3 would execute in part is refused by name, and not sent", async (context) => {
  const executedMethods: string[] = [];
  const server = createServer(({ url = "" }, response) => {
    const method = /RoomService\/(CreateRoom|EndCall|InviteUser)/.exec(url)?.[1];
    if (method) executedMethods.push(method);
    if (method) response.writeHead(200, { "Content-Type": "application/proto" }).end();
    else response.writeHead(url.includes("RoomService") ? 404 : 405, { "Content-Type": "text/plain" }).end();
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const serverUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const { rooms } = createServices({ serverUrl, token: "token" });

  const code = Code.Unimplemented;
  await assert.rejects(rooms.createRoom({ roomVersion: 4 }), { code, message: /room_version .* release 0\.3/ });
  await assert.rejects(rooms.endCall({ closesCall: true }), { code, message: /closes_call .* release 0\.3/ });
  await assert.rejects(rooms.inviteUser({ ringUntil: timestampFromMs(1) }), { code, message: /ring_until .* 0\.3/ });
  await assert.rejects(rooms.upgradeRoom({}), { code, message: /lacks .*UpgradeRoom; upgrade it/ });
  assert.deepEqual(executedMethods, []);

  await rooms.createRoom({ roomVersion: 3 });
  await rooms.endCall({});
  await rooms.inviteUser({});
  assert.deepEqual(executedMethods, ["CreateRoom", "EndCall", "InviteUser"]);
});
