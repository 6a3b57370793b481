/** Plays the server and the application of one transcript. */
export interface Player {
  runStep(name: string, words: string[]): void;
  advanceTime(durationMs: number): Promise<void>;
  /** Returns what the SDK has done since the last call. */
  takeEffects(): Promise<string[]>;
  close(): void;
}

let runningOperationCount = 0;

// WebCrypto runs on other threads, in real time, and Node does not list its operations as active resources.
const subtle = Object.getPrototypeOf(crypto.subtle) as Record<string, (...values: unknown[]) => Promise<unknown>>;
for (const name of Object.getOwnPropertyNames(subtle).filter((name) => name !== "constructor")) {
  const operation = subtle[name];
  if (!operation) continue;
  subtle[name] = function (...values) {
    runningOperationCount++;
    return operation.apply(this, values).finally(() => runningOperationCount--);
  };
}

/** Returns when the SDK has nothing left to do but wait for a timer or the server. */
export async function waitUntilIdle(): Promise<void> {
  do await new Promise(setImmediate);
  while (runningOperationCount > 0 || process.getActiveResourcesInfo().includes("MessagePort"));
}
