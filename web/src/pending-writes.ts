// Lists a page's unanswered writes for the other pages of its origin, since a request can outlast its page in the network.
// Each has an item in localStorage and a Web Lock of the same name, so an item without a lock is that of an abandoned write.
// Without those two APIs, as in Node, nothing is listed.

import { Deferred } from "./events.js";

const keyPrefix = "rollcall pending write ";
/** Removes the items of a server that is never used again. No network or node holds a request for this long. */
const maxItemAgeMs = 24 * 3_600_000;
/** Another process sees the removal of an item a little later, and must not find it without its lock meanwhile. */
const lockReleaseDelayMs = 1_000;

/** A request to a server that states `clientId` and `epoch` supersedes the write. */
export interface ListedWrite {
  readonly serverUrl: string;
  readonly clientId: string;
  readonly epoch: number;
}

export interface AbandonedWrite extends ListedWrite {
  readonly markSuperseded: () => void;
}

/** An item stays for its own server URL, since two URLs may or may not name one server. This has those for other URLs. */
const supersededItems = new Set<string>();

/** Must precede the transmission of `write`. Call the returned function at its end. */
export async function markPending(write: ListedWrite): Promise<(isAbandoned: boolean) => void> {
  const [locked, ended] = [new Deferred<void>(), new Deferred<void>()];
  const releaseLock = () => ended.resolve();
  try {
    const [storage, key] = [localStorage, keyPrefix + crypto.randomUUID()];
    const holdLock = () => {
      locked.resolve();
      return ended.promise;
    };
    await Promise.race([navigator.locks.request(key, holdLock), locked.promise]);
    storage.setItem(key, JSON.stringify({ ...write, listedAtMs: Date.now() }));
    // A page in the back-forward cache awaits no answer.
    addEventListener("pagehide", releaseLock);
    return (isAbandoned) => {
      removeEventListener("pagehide", releaseLock);
      if (isAbandoned) {
        releaseLock();
        return;
      }
      storage.removeItem(key);
      setTimeout(releaseLock, lockReleaseDelayMs);
    };
  } catch {
    // A worker has no localStorage, a sandboxed frame may not use it, and it may be full.
    releaseLock();
    return () => undefined;
  }
}

/** Returns the abandoned writes that were listed before the call and may still execute at `serverUrl`, oldest first. */
export async function listAbandonedWrites(serverUrl: string): Promise<AbandonedWrite[]> {
  try {
    const getItemId = (key: string) => `${serverUrl} ${key}`;
    const keys = Object.keys(localStorage).filter(
      (key) => key.startsWith(keyPrefix) && !supersededItems.has(getItemId(key)),
    );
    const { held = [] } = keys.length > 0 ? await navigator.locks.query() : {};
    return keys
      .filter((key) => !held.some(({ name }) => name === key))
      .flatMap((key) => {
        const write = readItem(key);
        const markSuperseded = () =>
          write?.serverUrl === serverUrl ? localStorage.removeItem(key) : supersededItems.add(getItemId(key));
        return write ? [{ ...write, markSuperseded }] : [];
      })
      .sort((left, right) => left.listedAtMs - right.listedAtMs);
  } catch {
    return [];
  }
}

/** Removes the item instead if it is invalid or too old. */
function readItem(key: string): (ListedWrite & { listedAtMs: number }) | undefined {
  try {
    const write = JSON.parse(localStorage.getItem(key) ?? "") as ListedWrite & { listedAtMs: number };
    const isValid = /^[\d-]{1,64}$/.test(write.clientId) && Number.isSafeInteger(write.epoch) && write.epoch > 0;
    if (isValid && Date.now() - write.listedAtMs < maxItemAgeMs) return write;
  } catch {
    // The item is no JSON object.
  }
  localStorage.removeItem(key);
  return undefined;
}
