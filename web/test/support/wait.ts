import { setTimeout as sleep } from "node:timers/promises";

const pollIntervalMs = 25;

/** Returns the first truthy result of `check`. It fails if there is none within `timeoutMs` of `startMs`. */
export async function waitUntil<Value>(
  description: string,
  timeoutMs: number,
  check: () => Value | Promise<Value>,
  startMs = Date.now(),
): Promise<NonNullable<Value>> {
  for (;;) {
    const value = await check();
    if (value) return value;
    if (Date.now() - startMs > timeoutMs) throw new Error(`expected within ${timeoutMs} ms: ${description}`);
    await sleep(pollIntervalMs);
  }
}
