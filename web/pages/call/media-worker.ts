// Owns the WebSocket to the frame forwarder, and passes its messages to the page in batches. A browser
// spends more time on dispatching a WebSocket message than the page does on decrypting it.

import { concatBytes } from "../../src/bytes.js";
import { ForwarderSocket } from "./forwarder-socket.js";
import type { PageMessage, WorkerMessage } from "./media-protocol.js";

const redialDelayMs = 1_000;
const batchDelayMs = 10;
const maxBatchLength = 256;
// Like real media, frames are dropped instead of queued without a bound.
const maxQueueLength = 8_192;
const maxQueueSize = 4 << 20;

const queue: Uint8Array[] = [];
let queueSize = 0;
let isBatchPending = false;
let socket: ForwarderSocket | undefined;

function postToPage(message: WorkerMessage): void {
  postMessage(message);
}

function dialForwarder(url: string): void {
  socket = new ForwarderSocket(url, {
    postToPage,
    handleMessage: enqueueMessage,
    handleClose: () => setTimeout(() => dialForwarder(url), redialDelayMs),
  });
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
    dialForwarder(data.url);
  } else if (data.type === "acknowledge") {
    isBatchPending = false;
    scheduleBatch();
  } else {
    socket?.sendFrame(data);
  }
});
