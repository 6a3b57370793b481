// The page's pool of key workers. Browsers run WebCrypto on the calling thread, so only workers take the
// key agreements of a large call off the page's thread, and use more than one core for them.

import { yieldToEventLoop } from "./batches.js";
import { type PairwiseBatch, type PairwiseResult, runPairwiseBatch } from "./keyring/pairwise-cipher.js";

const maxWorkerCount = 4;
/** With two batches in flight, a worker never waits for its next one. More would delay an urgent job. */
const batchesPerWorker = 2;

class KeyWorker {
  isReady = false;
  /** One for each batch in flight, oldest first. */
  readonly resolvers: ((results: PairwiseResult[] | null) => void)[] = [];
  // Bundlers find a worker's file only in this exact form of `new Worker(new URL(...))`.
  readonly #worker = new Worker(new URL("./key-worker.js", import.meta.url), { type: "module" });

  constructor() {
    this.#worker.onerror = this.#worker.onmessageerror = () => this.#stop();
    this.#worker.onmessage = ({ data }: MessageEvent<PairwiseResult[] | null>) => {
      this.isReady = true;
      if (data) this.resolvers.shift()?.(data);
      else this.#stop();
    };
  }

  /** Resolves to null if the worker has failed. */
  runBatch(batch: PairwiseBatch): Promise<PairwiseResult[] | null> {
    return new Promise((resolve) => {
      this.resolvers.push(resolve);
      try {
        this.#worker.postMessage(batch);
      } catch {
        this.#stop(); // The browser cannot clone the private key.
      }
    });
  }

  #stop(): void {
    warnOfFailure();
    this.isReady = false;
    this.#worker.onmessage = null;
    this.#worker.terminate();
    for (const resolve of this.resolvers.splice(0)) resolve(null);
  }
}

/** Undefined until a call needs them. */
let workers: KeyWorker[] | undefined;

function warnOfFailure(): void {
  console.warn("rollcall: key-worker.js failed, so large calls are slower to join");
}

/**
 * Starts the workers once, if the environment has `Worker`. Node needs none, since it runs WebCrypto on a thread pool.
 */
export function startKeyWorkers(): void {
  if (workers || typeof Worker === "undefined") return;
  workers = [];
  // One core is left to the page, which has as much to do as the workers together.
  const workerCount = Math.min(Math.max(navigator.hardwareConcurrency - 1, 1), maxWorkerCount);
  try {
    while (workers.length < workerCount) workers.push(new KeyWorker());
  } catch {
    warnOfFailure();
  }
}

const listReadyWorkers = () => workers?.filter((worker) => worker.isReady) ?? [];

/** Returns how many batches are worth having in flight. */
export function getBatchConcurrency(): number {
  return Math.max(batchesPerWorker * listReadyWorkers().length, 1);
}

/** Runs `batch` on the least busy worker, or else on this thread, in a task of its own. */
export async function runBatch(batch: PairwiseBatch): Promise<PairwiseResult[]> {
  const [worker] = listReadyWorkers().sort((left, right) => left.resolvers.length - right.resolvers.length);
  return (await worker?.runBatch(batch)) ?? yieldToEventLoop().then(() => runPairwiseBatch(batch));
}
