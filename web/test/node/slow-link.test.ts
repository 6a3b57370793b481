// A device in Node on a slow link, against a real server.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { WebSocket } from "ws";
import { type Call, Client, createServices, JoinRule } from "../../src/index.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const bytesPerSecond = 2_000;
const sockets: SlowSocket[] = [];

/** Delivers each message once a link of `bytesPerSecond` would have. */
class SlowSocket extends WebSocket {
  isHung = false;
  #delivered = Promise.resolve();

  constructor(url: string, protocol: string) {
    super(url, protocol);
    sockets.push(this);
  }

  override emit(name: string | symbol, ...values: unknown[]): boolean {
    if (name !== "message") return super.emit(name, ...values);
    this.#delivered = this.#delivered.then(async () => {
      await sleep((1_000 * (values[0] as ArrayBuffer).byteLength) / bytesPerSecond);
      if (!this.isHung) super.emit(name, ...values);
    });
    return true;
  }
}

test("a device leaves a hung connection within 10 s, although its last frame took 5 s", async (context) => {
  const cluster = await Cluster.start({ serverCount: 1 });
  const calls: Call[] = [];
  context.after(() => {
    for (const call of calls) call.close();
    return cluster.stop();
  });
  const { url: serverUrl, token } = cluster.getServer(0);
  const { roomId } = await createServices({ serverUrl, token }).rooms.createRoom({ joinRule: JoinRule.PUBLIC });
  const joinCall = async (deviceId: string, socketClass: typeof SlowSocket | typeof WebSocket) => {
    const client = new Client({ serverUrl, token, deviceId, WebSocket: socketClass });
    const call = await client.join(roomId, { applicationData: new Uint8Array(256) }, AbortSignal.timeout(10_000));
    calls.push(call);
    return call;
  };
  const waitForRedial = async (whileHung?: () => Promise<unknown>) => {
    const socketCount = sockets.length;
    for (const socket of sockets) socket.isHung = true;
    await Promise.all([whileHung?.(), waitUntil("a redial", 10_000, () => sockets.length > socketCount)]);
  };

  const slow = await joinCall("slow", SlowSocket);
  const membershipId = slow.getMembershipId();
  await waitForRedial(() => Promise.all(Array.from({ length: 30 }, (_, index) => joinCall(`${index}`, WebSocket))));
  await waitUntil("the whole roster", 20_000, () => slow.getRoster().length === 31);
  await waitForRedial();
  await waitUntil("the resume", 10_000, () => slow.getState().phase === "joined");
  assert.equal(slow.getMembershipId(), membershipId);
});
