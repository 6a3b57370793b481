// The call page's redials of its forwarder, with scripted sockets in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";

class RecordedSocket {
  static readonly CONNECTING = 0;
  static readonly OPEN = 1;
  static readonly instances: RecordedSocket[] = [];
  readyState: number = RecordedSocket.CONNECTING;
  isClosed = false;
  onopen?: () => void;
  onclose?: () => void;

  constructor() {
    RecordedSocket.instances.push(this);
  }

  close(): void {
    this.isClosed = true;
  }
}

test("the redials of a dead forwarder do not delay the device's WebSocket", async (context) => {
  const [worker, sockets] = [new EventTarget(), RecordedSocket.instances];
  const addEventListener = worker.addEventListener.bind(worker);
  Object.assign(globalThis, { WebSocket: RecordedSocket, addEventListener, postMessage: () => undefined });
  await import("../../pages/call/media/media-worker.js");
  const { timers } = context.mock;
  timers.enable({ apis: ["setTimeout", "setInterval"] });
  const postToWorker = (data: unknown) => worker.dispatchEvent(new MessageEvent("message", { data }));
  const listLiveSockets = () => sockets.filter(({ isClosed }) => !isClosed);

  postToWorker({ type: "connect", url: "wss://a.example" });
  postToWorker({ type: "pause-redials", isPaused: true });
  assert.equal(listLiveSockets().length, 1, "a join has cancelled the first dial");
  postToWorker({ type: "pause-redials", isPaused: false });

  // Chromium counts the failures of up to four minutes. With 13, it delays a WebSocket by at most 0.63 s.
  for (let elapsedSeconds = 0; elapsedSeconds < 240; elapsedSeconds++) {
    for (const socket of listLiveSockets()) socket.onclose?.();
    timers.tick(1_000);
  }
  assert.ok(sockets.length <= 13, `${sockets.length} WebSockets have failed in four minutes`);

  for (const socket of listLiveSockets()) socket.onclose?.();
  for (let count = 0; count < 30 && listLiveSockets().length === 0; count++) timers.tick(1_000);
  assert.equal(listLiveSockets().length, 1, "no redial has started within 30 s");
  postToWorker({ type: "pause-redials", isPaused: true });
  for (let elapsedSeconds = 0; elapsedSeconds < 60; elapsedSeconds++) {
    assert.equal(listLiveSockets().length, 0, "a redial is connecting while the device reconnects");
    timers.tick(1_000);
  }

  postToWorker({ type: "pause-redials", isPaused: false });
  const [socket] = listLiveSockets();
  assert.ok(socket, "no redial has followed the device's reconnection");
  socket.readyState = RecordedSocket.OPEN;
  socket.onopen?.();
  for (const isPaused of [true, false]) postToWorker({ type: "pause-redials", isPaused });
  assert.deepEqual(listLiveSockets(), [socket]);
  socket.onclose?.();
  timers.tick(1_000);
  assert.equal(listLiveSockets().length, 1, "an open connection has not reset the backoff");
});
