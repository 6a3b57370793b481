// LiveKit's client is larger than the rest of the call page, so it is a file that loads on demand. That file has none of
// the page's own code, and its name has LiveKit's version, so a server of any release serves the right one or none.

/** Set by scripts/build-pages.ts. */
declare const liveKitFileName: string;

const maxAttemptCount = 8;
const reloadKey = `reload for ${liveKitFileName}`;
let attemptCount = 0;
let load: Promise<void> | undefined;

/** Must resolve before a module that imports livekit-client is evaluated. */
export function loadLiveKit(): Promise<void> {
  return (load ??= importLibrary().catch((error: unknown) => {
    load = undefined;
    throw error;
  }));
}

/** Behind a load balancer, only some nodes may have the file. A browser remembers the failure of each URL. */
async function importLibrary(): Promise<void> {
  for (let remainingCount = maxAttemptCount - 1; ; remainingCount--) {
    const query = attemptCount++ > 0 ? `?retry=${attemptCount}` : "";
    const url = new URL(liveKitFileName + query, import.meta.url).href;
    try {
      Object.assign(globalThis, { liveKitClient: (await import(url)) as unknown });
      sessionStorage.removeItem(reloadKey);
      return;
    } catch (error) {
      if (remainingCount === 0) throw error;
    }
  }
}

/** Reloads the page, which returns to its call, if the server's release no longer has the file. It does that once. */
export async function reloadIfOutdated(): Promise<void> {
  const response = await fetch(liveKitFileName, { method: "HEAD" }).catch(() => undefined);
  if (response?.status !== 404 || sessionStorage.getItem(reloadKey)) return;
  sessionStorage.setItem(reloadKey, "true");
  location.reload();
}
