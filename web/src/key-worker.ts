// Runs batches of key agreements and key encryptions for the page that started this worker. It answers
// in order, and with null if it cannot run a batch. Its first message says that it is ready.

import { TaskQueue } from "./batches.js";
import { type PairwiseBatch, runPairwiseBatch } from "./keyring/pairwise-cipher.js";

const queue = new TaskQueue(() => postMessage(null));

function handleMessage({ data }: MessageEvent<PairwiseBatch | null>): void {
  void queue.add(async () => postMessage(data && (await runPairwiseBatch(data))));
}

addEventListener("message", handleMessage);
addEventListener("messageerror", handleMessage);
postMessage([]);
