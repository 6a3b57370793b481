// Owns the WebSocket to the frame forwarder, and passes its messages to the page in batches. A browser
// spends more time on dispatching a WebSocket message than the page does on decrypting it.

import { concatBytes } from "../../../src/bytes.js";
import { ForwarderSocket } from "./forwarder-socket.js";
import type { PageMessage, WorkerMessage } from "./media-protocol.js";

const minRedialDelayMs = 1_000;
/** P6: after about 13 failed WebSockets in four minutes, Chromium delays the device's too. */
const maxRedialDelayMs = 30_000;
const batchDelayMs = 10;
const maxBatchLength = 256;
// Like real media, frames are dropped instead of queued without a bound.
const maxQueueLength = 8_192;
const maxQueueSize = 4 << 20;

const queue: Uint8Array[] = [];
let queueSize = 0;
let isBatchPending = false;
let forwarderUrl = "";
let redialDelayMs = minRedialDelayMs;
/** Undefined until the first socket has closed. */
let redialTimer: ReturnType<typeof setTimeout> | undefined;
let areRedialsPaused = false;
let socket: ForwarderSocket | undefined;

function postToPage(message: WorkerMessage): void {
  postMessage(message);
}

function dialForwarder(): void {
  if (socket || areRedialsPaused) return;
  socket = new ForwarderSocket(forwarderUrl, {
    postToPage,
    handleMessage: enqueueMessage,
    handleClose: scheduleRedial,
  });
}

function scheduleRedial(): void {
  if (socket?.hasOpened) redialDelayMs = minRedialDelayMs;
  socket = undefined;
  clearTimeout(redialTimer);
  redialTimer = setTimeout(dialForwarder, redialDelayMs);
  redialDelayMs = Math.min(2 * redialDelayMs, maxRedialDelayMs);
}

function setRedialsPaused(isPaused: boolean): void {
  if (isPaused === areRedialsPaused) return;
  areRedialsPaused = isPaused;
  if (!isPaused) dialForwarder();
  else if (redialTimer !== undefined && !socket?.hasOpened) socket?.close();
}

function enqueueMessage(message: Uint8Array): void {
  if (queue.length >= maxQueueLength || queueSize > maxQueueSize) return;
  queue.push(message);
  queueSize += message.length;
  scheduleBatch();
}

function scheduleBatch(): void {
  if (isBatchPending || queue.length === 0) return;
  isBatchPending = true;
  setTimeout(postBatch, queue.length < maxBatchLength ? batchDelayMs : 0);
}

function postBatch(): void {
  const messages = queue.splice(0, maxBatchLength);
  const data = concatBytes(...messages);
  queueSize -= data.length;
  postToPage({ type: "batch", data, sizes: messages.map((message) => message.length) });
}

addEventListener("message", ({ data }: MessageEvent<PageMessage>) => {
  if (data.type === "connect") {
    forwarderUrl = data.url;
    dialForwarder();
  } else if (data.type === "pause-redials") {
    setRedialsPaused(data.isPaused);
  } else if (data.type === "acknowledge") {
    isBatchPending = false;
    scheduleBatch();
  } else {
    socket?.sendFrame(data);
  }
});
