// Owns the WebSocket to the frame forwarder, and passes its messages to the page in batches. A browser
// spends more time on dispatching a WebSocket message than the page does on decrypting it.

import { concatBytes } from "../../src/bytes.js";
import type { PageMessage, WorkerMessage } from "./media-protocol.js";

const redialDelayMs = 1_000;
const batchDelayMs = 10;
const maxBatchLength = 256;
// Like real media, frames are dropped instead of queued without a bound.
const maxQueueLength = 8_192;
const maxQueueSize = 4 << 20;
const maxBufferedSize = 64 << 10;
/** A frame that waited here through a freeze may be under a key that has expired since. */
const maxFrameAgeMs = 500;

const queue: Uint8Array[] = [];
let queueSize = 0;
let isBatchPending = false;
let socket: WebSocket | undefined;

function postToPage(message: WorkerMessage): void {
  postMessage(message);
}

function dialForwarder(url: string): void {
  socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => postToPage({ type: "status", isOpen: true });
  socket.onclose = () => {
    postToPage({ type: "status", isOpen: false });
    setTimeout(() => dialForwarder(url), redialDelayMs);
  };
  socket.onmessage = ({ data }) => {
    if (!(data instanceof ArrayBuffer) || queue.length >= maxQueueLength || queueSize > maxQueueSize) return;
    queue.push(new Uint8Array(data));
    queueSize += data.byteLength;
    scheduleBatch();
  };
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
  } else if (socket?.readyState === WebSocket.OPEN && socket.bufferedAmount <= maxBufferedSize) {
    if (Math.abs(Date.now() - data.createdAtMs) <= maxFrameAgeMs) socket.send(data.message);
  }
});
