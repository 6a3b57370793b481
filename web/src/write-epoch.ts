// Keeps a write that this program has given up from undoing its later writes; see "Retries" in docs/api.md.

const readProcedurePattern = /\/(Get|List|Watch|Compare|Diagnose)\w+$/;
/** A superseded write is repeated with a margin, which grows by `marginFactor` with each refusal. */
const minMargin = 16;
const maxMargin = 2 ** 16;
const marginFactor = 4;

/**
 * A browser tab remains one client after a reload, since the requests of its previous page may still be in the network.
 * The item exists only between two pages, because a duplicated tab gets a copy of it, and must be another client.
 */
const storageKey = "rollcall write epoch";
/** No event reports a cancelled navigation. A page that still runs this long after "beforeunload" is assumed to stay. */
const navigationTimeoutMs = 300_000;

interface SavedClient {
  readonly clientId: string;
  readonly replacementIds: readonly (readonly [string, string])[];
  readonly unusedEpoch: number;
}

let clientId: string | undefined;
let currentEpoch = 0;
/** Supersedes every write that this client has begun. The next page starts with it, because an unload abandons the pending ones. */
let unusedEpoch = 0;
/** Replaces `clientId` at the server URLs where another party has raised its epoch. */
const replacementIds = new Map<string, string>();
/** Set while the stored client must be kept current for a navigation that has started. */
let navigationTimer: ReturnType<typeof setTimeout> | undefined;

function createRandomId(): string {
  return crypto.getRandomValues(new BigUint64Array(2)).join("-");
}

/** Restores the state of the tab's previous page, and removes it from the storage. */
function takeClient(): void {
  const item = sessionStorage.getItem(storageKey);
  sessionStorage.removeItem(storageKey);
  const saved = JSON.parse(item ?? "null") as SavedClient | null;
  if (typeof saved?.clientId !== "string" || !Number.isSafeInteger(saved.unusedEpoch)) return;
  for (const [serverUrl, id] of saved.replacementIds) replacementIds.set(serverUrl, id);
  currentEpoch = unusedEpoch = saved.unusedEpoch;
  clientId = saved.clientId;
}

function saveClient(): void {
  sessionStorage.setItem(storageKey, JSON.stringify({ clientId, replacementIds: [...replacementIds], unusedEpoch }));
}

function accessStorage(access: () => void): void {
  try {
    access();
  } catch {
    // Workers lack sessionStorage, a sandboxed frame may not use it, and it may be full. The next page is then a new client.
  }
}

function discardSavedClient(): void {
  clearTimeout(navigationTimer);
  navigationTimer = undefined;
  accessStorage(() => sessionStorage.removeItem(storageKey));
}

/** Firefox discards what "pagehide" stores if the next document has another Cross-Origin-Opener-Policy. */
function saveClientBeforeUnload(): void {
  if (!navigator.userAgent.includes("Firefox/")) return;
  // If the page stays, a copy of its tab must not start with a higher epoch.
  currentEpoch = unusedEpoch;
  accessStorage(saveClient);
  clearTimeout(navigationTimer);
  navigationTimer = setTimeout(discardSavedClient, navigationTimeoutMs);
}

if (typeof addEventListener === "function") {
  accessStorage(takeClient);
  addEventListener("beforeunload", saveClientBeforeUnload);
  addEventListener("pagehide", () => accessStorage(saveClient));
  // A page that returns from the back-forward cache uses its client ID again.
  addEventListener("pageshow", ({ persisted }) => {
    if (persisted) discardSavedClient();
  });
}

function getClientId(serverUrl: string): string {
  clientId ??= createRandomId();
  return replacementIds.get(serverUrl) ?? clientId;
}

export interface Write {
  /** The query of the request's URL, with its question mark. */
  readonly query: string;
  /** Only an epoch that exceeds the write's by more than this supersedes it, so it outlasts the failures of other writes. */
  readonly margin: number;
  /** Must be called if the result is unknown. */
  readonly abandon: () => void;
  /**
   * Must be called after a refusal for a stale epoch, before the next attempt. If the program has stated no later epoch,
   * another party has, which supersedes every write under that ID. It then replaces the ID, and returns true.
   */
  readonly handleStaleEpoch: () => boolean;
}

/**
 * Returns undefined if the procedure at `pathname` changes nothing. `serverUrl` is the configured one, and `superseded`
 * the previous attempt of the same write.
 */
export function beginWrite(serverUrl: string, pathname: string, superseded?: Write): Write | undefined {
  if (readProcedurePattern.test(pathname)) return undefined;
  const id = getClientId(serverUrl);
  const epoch = currentEpoch;
  const margin = superseded ? Math.min(Math.max(minMargin, superseded.margin * marginFactor), maxMargin) : 0;
  unusedEpoch = Math.max(unusedEpoch, epoch + margin + 1);
  if (navigationTimer !== undefined) accessStorage(saveClient);
  const abandon = (): void => {
    currentEpoch = Math.max(currentEpoch, epoch + margin + 1);
  };
  const handleStaleEpoch = (): boolean => {
    const isForeign = epoch === currentEpoch && id === getClientId(serverUrl);
    if (isForeign) replacementIds.set(serverUrl, createRandomId());
    return isForeign;
  };
  // Whoever knows the client ID could use up a predictable request ID.
  const query = `?client=${id}&epoch=${epoch}&request=${createRandomId()}${margin > 0 ? `&margin=${margin}` : ""}`;
  return { query, margin, abandon, handleStaleEpoch };
}

/** Returns the `write_epoch` of a Join that the application requests now. Epoch 0 supersedes no write, and is omitted. */
export function getJoinEpoch(serverUrl: string): { clientId: string; epoch: bigint } | undefined {
  const id = getClientId(serverUrl);
  return currentEpoch > 0 ? { clientId: id, epoch: BigInt(currentEpoch) } : undefined;
}
