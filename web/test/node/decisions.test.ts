// Cancelled joins, removals and proxies, against real servers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request as sendRequest } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { after, test } from "node:test";
import { WebSocket } from "ws";
import {
  Client,
  type ClientOptions,
  createServices,
  DenialCause,
  JoinRule,
  LeaveReason,
  RemovedError,
  ServerError,
} from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const cluster = await Cluster.start();
const home = cluster.getServer(0);
const { rooms } = createServices({ serverUrl: home.url, token: home.token });
after(() => cluster.stop());

function createClient(serverIndex: number, changes: Partial<ClientOptions> = {}): Client {
  const { url, token } = cluster.getServer(serverIndex);
  return new Client({ serverUrl: url, token, deviceId: "node", WebSocket, ...changes });
}

const createRoom = async () => (await rooms.createRoom({ joinRule: JoinRule.PUBLIC })).roomId;

test("a join that is cancelled after the server has recorded it hangs up", async () => {
  const roomId = await createRoom();
  const controller = new AbortController();
  class CancellingSocket extends WebSocket {
    constructor(url: string, protocol: string) {
      super(url, protocol);
      // Only the snapshot has the device ID.
      this.on("message", (data: ArrayBuffer) => Buffer.from(data).includes("cancelled") && controller.abort());
    }
  }
  const joining = createClient(0, { deviceId: "cancelled", WebSocket: CancellingSocket }).join(
    roomId,
    {},
    controller.signal,
  );
  await assert.rejects(joining, { name: "AbortError" });
  await waitUntil("an empty roster", 5_000, async () => (await rooms.getRoster({ roomId })).entries.length === 0);
});

test("an update keeps the fields that it omits", async (context) => {
  const call = await createClient(0).join(await createRoom(), { isSender: true });
  context.after(() => call.close());
  const waitForEntry = (isSender: boolean, data: string) =>
    waitUntil(`isSender ${isSender} with data ${data}`, 5_000, () => {
      const [own] = call.getRoster();
      return own?.isSender === isSender && own.applicationData.join() === data;
    });
  await call.update({ applicationData: Uint8Array.of(1) });
  await waitForEntry(true, "1");
  await Promise.all([call.update({ applicationData: Uint8Array.of(2) }), call.update({ isSender: false })]);
  await waitForEntry(false, "2");
});

test("a banned device learns the moderator's reason, in the call and on its next join", async () => {
  const roomId = await createRoom();
  const client = createClient(1);
  const call = await client.join(roomId);
  await rooms.banUser({ roomId, userId: client.getUserId(), reason: "spam" });
  const removal = await waitUntil("the end", 5_000, () => call.getState().phase === "ended" && call.getState().error);
  const refusal = await client.join(roomId).catch((error: unknown) => error);
  assert.ok(removal instanceof RemovedError && refusal instanceof ServerError);
  assert.equal(removal.reason, LeaveReason.REMOVED_FROM_ROOM);
  for (const { denial } of [removal, refusal]) {
    assert.deepEqual([denial?.cause, denial?.moderatorId, denial?.reason], [DenialCause.BANNED, home.user_id, "spam"]);
  }
});

test("a lobby, a call and requests fail over to a server behind a path prefix", async (context) => {
  const { hostname, port } = new URL(home.url);
  const stripPrefix = (path = "") => (path.startsWith("/city/calls/") ? path.slice("/city/calls".length) : "/absent");
  const proxy = createServer((request, response) => {
    const { method, headers, url } = request;
    const forwarded = sendRequest({ hostname, port, method, headers, path: stripPrefix(url) }, (answer) =>
      answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
    );
    request.pipe(forwarded);
  }).on("upgrade", ({ headers, url }, socket) => {
    const upstream = connect(Number(port), hostname);
    const lines = Object.entries(headers).map(([name, value]) => `${name}: ${String(value)}\r\n`);
    upstream.write(`GET ${stripPrefix(url)} HTTP/1.1\r\n${lines.join("")}\r\n`);
    for (const end of [socket, upstream]) end.on("error", () => undefined);
    socket.pipe(upstream).pipe(socket);
  });
  const failing = createServer().on("connection", (socket) => socket.destroy());
  const [proxyUrl = "", serverUrl = ""] = await Promise.all(
    [proxy, failing].map(async (server) => {
      await once(server.listen(0, "127.0.0.1"), "listening");
      context.after(() => server.close().closeAllConnections());
      return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    }),
  );
  const urls = { serverUrl, fallbackUrls: [`${proxyUrl}/city/calls/`] };

  const services = createServices({ ...urls, token: home.token });
  await assert.rejects(services.rooms.createRoom({}));
  const { roomId } = await services.rooms.createRoom({});
  const client = createClient(0, urls);
  assert.equal(await client.connect().waitConnected(AbortSignal.timeout(5_000)), home.user_id);
  const call = await client.join(roomId, {}, AbortSignal.timeout(5_000));
  assert.equal((await services.rooms.getRoster({ roomId })).entries.length, 1);
  await call.leave();
});
