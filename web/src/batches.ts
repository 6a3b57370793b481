/** The costliest work is a signature check for each item, and this many take about 10 ms. */
const batchSize = 64;

function splitIntoBatches<Item>(items: readonly Item[]): Item[][] {
  const length = Math.ceil(items.length / batchSize);
  return Array.from({ length }, (_, index) => items.slice(index * batchSize, (index + 1) * batchSize));
}

/**
 * Maps `items` in order, and lets the event loop run between batches. A browser may execute WebCrypto
 * calls on the calling thread, so one loop over a large call would block input and keep-alives.
 */
export async function mapInBatches<Item, Result>(
  items: readonly Item[],
  convert: (item: Item) => Promise<Result>,
): Promise<Result[]> {
  const results: Result[] = [];
  for (const batch of splitIntoBatches(items)) {
    if (results.length > 0) await yieldToEventLoop();
    results.push(...(await Promise.all(batch.map(convert))));
  }
  return results;
}

/** Resolves in a later task. It uses a message instead of a timer, because a background tab throttles timers. */
export function yieldToEventLoop(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  return new Promise((resolve) => {
    port1.onmessage = () => {
      port1.close();
      resolve();
    };
    port2.postMessage(null);
  });
}

/** A TaskQueue with a backlog yields to the event loop after running for this long. */
const maxSliceMs = 2;

/** Runs asynchronous tasks one at a time, in order. A task that fails does not stop the later ones. */
export class TaskQueue {
  #tail = Promise.resolve();
  #length = 0;
  #sliceStartMs = 0;

  constructor(private readonly onError: (error: unknown) => void) {}

  /** The number of tasks that have not finished. */
  get length(): number {
    return this.#length;
  }

  /** Returns a promise that resolves when `task` has finished or failed. */
  add(task: () => unknown): Promise<void> {
    if (this.#length === 0) this.#sliceStartMs = performance.now();
    this.#length++;
    this.#tail = this.#tail
      .then(() => (performance.now() - this.#sliceStartMs < maxSliceMs ? task() : this.#startSlice().then(task)))
      .catch(this.onError)
      .then(() => {
        this.#length--;
      });
    return this.#tail;
  }

  async #startSlice(): Promise<void> {
    await yieldToEventLoop();
    this.#sliceStartMs = performance.now();
  }
}
