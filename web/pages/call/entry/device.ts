// What this browser keeps between visits: its device ID and its identity key.

import { generateIdentityKey } from "@rollcall/client";

export interface Device {
  readonly id: string;
  /** The private key is not extractable, which is why it lives in IndexedDB. */
  readonly identityKey: CryptoKeyPair;
}

export async function loadOrCreateDevice(): Promise<Device> {
  const opening = indexedDB.open("rollcall");
  opening.onupgradeneeded = () => opening.result.createObjectStore("devices");
  const database = await waitForResult(opening);
  try {
    const candidate = { id: `browser-${crypto.randomUUID().slice(0, 6)}`, identityKey: await generateIdentityKey() };
    // One transaction, so that two tabs cannot both create the device.
    const store = database.transaction("devices", "readwrite").objectStore("devices");
    const stored = await waitForResult(store.get("device") as IDBRequest<Device | undefined>);
    if (!stored) await waitForResult(store.add(candidate, "device"));
    return stored ?? candidate;
  } finally {
    database.close();
  }
}

function waitForResult<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(new Error(`read the device's identity: ${request.error?.message ?? "no reason"}`));
  });
}
