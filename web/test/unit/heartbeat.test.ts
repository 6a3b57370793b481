// Heartbeats and changes of the network, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { Client } from "../../src/index.js";
import { createSocketClass, joinCall, options, VirtualClock } from "../support/scripted-server.js";

const heartbeat = { heartbeatIntervalMs: 1_000 };

test("a device stays while heartbeats arrive, and dials another node 1.4 s after the last one", async () => {
  const { call, clock, sockets, socket } = await joinCall({ fallbackUrls: ["https://b.example"] });
  for (let count = 0; count < 10; count++) {
    socket.deliverFrame(heartbeat);
    await clock.advance(1.39 * second);
  }
  assert.equal(sockets.length, 1);
  await clock.advance(0.02 * second);
  assert.equal(sockets[1]?.url, "wss://b.example/v1/device");
  call.close();
});

test("a late heartbeat cancels the dial, and lengthens the next timeout", async () => {
  const { call, clock, sockets, socket } = await joinCall();
  socket.deliverFrame(heartbeat);
  await clock.advance(1.5 * second);
  socket.deliverFrame(heartbeat);
  await clock.advance(2.1 * second);
  assert.deepEqual(
    sockets.map(({ isClosed }) => isClosed),
    [false, true],
  );
  call.close();
});

test("a blocked thread reads its input before it counts a heartbeat as missed", async () => {
  const { call, clock, sockets, socket } = await joinCall();
  socket.deliverFrame(heartbeat);
  for (const timer of clock.timers) timer.dueAt = Math.max(timer.dueAt, clock.now + 2 * second);
  await clock.advance(2.1 * second);
  socket.deliverFrame(heartbeat);
  await clock.advance(second);
  assert.equal(sockets.length, 1);
  call.close();
});

test("a change of the network replaces a dial at once, and a connection only if it does not answer", async () => {
  const clock = new VirtualClock();
  const { sockets, WebSocket } = createSocketClass();
  const client = new Client({ ...options, clock, WebSocket });
  const call = client.startJoin("!room:a");
  await clock.advance(second);
  client.notifyNetworkChange();
  await clock.advance(0);
  const [first, socket] = sockets;
  assert.ok(first?.isClosed && socket);
  await socket.open();
  for (const isAnswered of [true, false]) {
    client.notifyNetworkChange();
    if (isAnswered) socket.deliver({ case: "delta", value: {} });
    await clock.advance(0.7 * second);
    assert.equal(sockets.length, isAnswered ? 2 : 3);
  }
  call.close();
});

for (const { isUnsolicited, delay, expectedCount } of [
  { isUnsolicited: true, delay: 0, expectedCount: 2 },
  { isUnsolicited: true, delay: 6 * second, expectedCount: 1 },
  { isUnsolicited: false, delay: 0, expectedCount: 1 },
]) {
  test(`frames with isUnsolicited ${isUnsolicited} and a delay of ${delay} us leave ${expectedCount} sockets`, async () => {
    const { call, clock, sockets, socket } = await joinCall();
    for (let count = 0; count < 35; count++) {
      await clock.advance(0.2 * second);
      socket.deliverFrame({ isUnsolicited, stamp: { sentAtUs: 1n, notBeforeUs: BigInt(clock.now - delay) } });
    }
    assert.deepEqual(
      sockets.map(({ isClosed }) => isClosed),
      Array.from({ length: expectedCount }, () => false),
    );
    call.close();
  });
}
