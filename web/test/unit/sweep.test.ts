// P6 and P8: how soon a device without a connection dials a node that works, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import type { SocketConstructor } from "../../src/connection.js";
import { ServerUrls } from "../../src/server-urls.js";
import { Transport, type TransportOptions } from "../../src/transport.js";
import { createSocketClass, options, ScriptedSocket, VirtualClock } from "../support/scripted-server.js";

async function connectTransport(clock: VirtualClock, sockets: ScriptedSocket[], changes: Partial<TransportOptions>) {
  const ignore = () => undefined;
  const serverUrls = new ServerUrls(options.serverUrl);
  const socketConstructor = createSocketClass(sockets).WebSocket;
  const transport = new Transport(
    { ...options, serverUrls, clock, socketConstructor, probeServer: undefined, ...changes },
    { needsRoster: false, handleConnection: ignore, handleFrame: ignore, handleStatus: ignore, handleSignOut: ignore },
  );
  await clock.advance(0);
  const [socket] = sockets;
  assert.ok(socket);
  socket.dispatchEvent(new Event("open"));
  socket.deliver({ case: "welcome", value: {} });
  await clock.advance(3 * second);
  return { transport, socket };
}

for (const runtime of ["Node", "a browser"]) {
  for (const fault of ["refuse", "hang"]) {
    for (const nodeCount of [5, 16, 32]) {
      test(`in ${runtime}, each of ${nodeCount} URLs is dialled every 5.5 s while the others ${fault}`, async () => {
        const [clock, sockets] = [new VirtualClock(), [] as ScriptedSocket[]];
        const dialTimes: number[] = [];
        let isDown = false;
        function recordDial(url: string, refuse: () => void): void {
          const isObserved = new URL(url).host === "a.example";
          if (isDown && isObserved) dialTimes.push(clock.now);
          if (isDown && (isObserved || fault === "refuse")) queueMicrotask(refuse);
        }
        const socketConstructor = class extends ScriptedSocket {
          constructor(url: string) {
            super();
            sockets.push(this);
            recordDial(url, () => this.dispatchEvent(new Event("error")));
          }
        } as unknown as SocketConstructor;
        const probeServer = (url: string) => new Promise<void>((_, reject) => recordDial(url, reject));
        const nodeUrls = Array.from({ length: nodeCount - 1 }, (_, index) => `https://node${index}.example`);
        const { socket } = await connectTransport(clock, sockets, {
          serverUrls: new ServerUrls(options.serverUrl, nodeUrls),
          socketConstructor,
          probeServer: runtime === "Node" ? undefined : probeServer,
        });
        let previousTime = clock.now;
        isDown = true;
        socket.dispatchEvent(new Event("close"));
        await clock.advance(20 * second);
        for (const time of [...dialTimes, clock.now]) {
          assert.ok(
            time - previousTime <= 5.5 * second,
            `a.example had no dial for ${(time - previousTime) / second} s`,
          );
          previousTime = time;
        }
      });
    }
  }
}

for (const areProbesBlocked of [false, true]) {
  const expectation = areProbesBlocked ? "still opens WebSockets if probes are blocked" : "trusts its failed probes";
  test(`in an outage of 5 minutes, Firefox ${expectation}`, async () => {
    const [clock, sockets] = [new VirtualClock(), [] as ScriptedSocket[]];
    let isDown = false;
    const probeServer = () => (isDown || areProbesBlocked ? Promise.reject(new Error("failed")) : Promise.resolve());
    const { socket } = await connectTransport(clock, sockets, { probeServer, isFirefox: true });
    isDown = true;
    socket.dispatchEvent(new Event("close"));
    for (let elapsed = 0; elapsed < 300; elapsed++) {
      await clock.advance(second);
      sockets.at(-1)?.dispatchEvent(new Event("error"));
    }
    const dialCount = sockets.length - 1;
    assert.ok(areProbesBlocked ? dialCount >= 10 : dialCount === 1, `there were ${dialCount} WebSockets`);
  });
}

test("frames that TCP retransmits from an outage cancel no dial, and a recent answer does", async () => {
  const [clock, sockets] = [new VirtualClock(), [] as ScriptedSocket[]];
  const { transport, socket } = await connectTransport(clock, sockets, {});
  const createStamp = (time: number) => ({ notBeforeUs: BigInt(time) });
  const lostAt = clock.now;
  await clock.advance(10 * second);
  for (const frame of [
    { stamp: createStamp(lostAt) },
    { heartbeatIntervalMs: 500 },
    { stamp: createStamp(lostAt + 2 * second), isUnsolicited: true },
  ]) {
    socket.deliverFrame(frame);
    assert.ok(transport.failure && !sockets.at(-1)?.isClosed, `${Object.keys(frame).join()} has ended the silence`);
  }
  socket.deliverFrame({ stamp: createStamp(clock.now - second) });
  assert.ok(!transport.failure && sockets.at(-1)?.isClosed);
});
