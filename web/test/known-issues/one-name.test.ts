// An expected failure: see test/known-issues/browser-behind-one-name.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type LookupFunction, type Socket } from "node:net";
import { test } from "node:test";
import { WebSocket } from "ws";
import { Client, createServices } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";

const addresses = (process.env.ADDRESSES ?? "127.0.0.2,127.0.0.1")
  .split(",")
  .map((address) => ({ address, family: 4 }));
const lookup: LookupFunction = (_name, _options, callback) => callback(null, addresses);

class ResolvingSocket extends WebSocket {
  constructor(url: string, protocol: string) {
    super(url, protocol, { lookup });
  }
}

test("a device reaches its server although the first address of its name hangs", async (context) => {
  const cluster = await Cluster.start({ serverCount: 1 });
  context.after(() => cluster.stop());
  const { url, token } = cluster.getServer(0);
  const { port } = new URL(url);
  const hungSockets: Socket[] = [];
  const hungNode = createServer((socket) => hungSockets.push(socket));
  await once(hungNode.listen(Number(port), "127.0.0.2"), "listening");
  context.after(() => {
    hungNode.close();
    for (const socket of hungSockets) socket.destroy();
  });
  const { roomId } = await createServices({ serverUrl: url, token }).rooms.createRoom({});
  const client = new Client({
    serverUrl: `http://localhost:${port}`,
    token,
    deviceId: "a",
    WebSocket: ResolvingSocket,
  });
  const call = await client.join(roomId, {}, AbortSignal.timeout(10_000)).catch((error: unknown) => {
    if (hungSockets.length === 0) throw error;
    assert.fail("the device has not reached the second address within 10 s");
  });
  call.close();
});
