import { Code, ConnectError } from "@connectrpc/connect";
import { type Bytes, concatBytes, emptyBytes } from "./bytes.js";
import { EnvelopeScanner } from "./envelope-scanner.js";
import { Deferred } from "./events.js";
import { isLostNodeError, selectPool, watchForNodeLoss } from "./lost-node.js";
import { type AbandonedWrite, listAbandonedWrites, markPending } from "./pending-writes.js";
import { isMethodMissing } from "./release-check.js";
import type { ServerUrls } from "./server-urls.js";
import { beginWrite, isWrite } from "./write-epoch.js";

/** The base of each request's URL, which `createFailoverFetch` replaces. */
export const placeholderUrl = "https://server.invalid";

/** After a request has had no response for this long, later ones go to another URL. */
const failoverTimeoutMs = 3_000;
/** The wait for a stream's first response, or for a probe's. It covers the start of a server, which answers once it is ready. */
const responseTimeoutMs = 15_000;
/** Replaces `responseTimeoutMs` if the server has other URLs. It covers a node's wait for an election. */
const responseFailoverTimeoutMs = 5_000;
/** In bytes per second. */
const minUploadRate = 4 << 10;
/** The server's timeout for reading a request. */
const maxUploadDurationMs = 60_000;
/** Three of the server's keep-alive intervals. */
const watchTimeoutMs = 3_000;
/** The same for the other watches, whose keep-alives are 3 s apart. */
const quietWatchTimeoutMs = 9_000;
const staleHeader = "Rollcall-Stale-Epoch";
/** Writes that change nothing if their request is empty, but whose epoch the server records. */
const roomFencePath = "/rollcall.v1.RoomService/SetRoomName";
const adminFencePath = "/rollcall.v1.AdminService/SetAccess";
const unavailableStatuses = [502, 503, 504];
/** These precede the server's check for duplicates. If a browser has resent the request, its first copy may still arrive. */
const earlyRefusalStatuses = [401, 408, 429];

/**
 * Returns a `fetch` that sends each request to the first of `urls`, and avoids a URL whose node fails. `fetch` does not
 * say whether a failed request was sent, so only the next one goes to another URL, and a read whose node is lost.
 */
export function createFailoverFetch(urls: ServerUrls): typeof fetch {
  return (input, init = {}) => {
    const { pathname } = new URL(input instanceof Request ? input.url : input);
    const statesEpoch = new Headers(init.headers).has("Rollcall-Write-Epoch");
    if (isWrite(pathname)) return (statesEpoch ? sendRequest : sendWrite)(urls, pathname, init);
    return sendRequest(urls, pathname, init).catch((error: unknown) => {
      if (isLostNodeError(error)) return sendRequest(urls, pathname, init);
      throw error;
    });
  };
}

const isResultUnknown = ({ status }: Response): boolean => status >= 500 || earlyRefusalStatuses.includes(status);

async function sendWrite(urls: ServerUrls, pathname: string, init: RequestInit): Promise<Response> {
  // A redemption has no token with which to supersede a write, and no earlier write can undo it.
  const abandoned = pathname.endsWith("/RedeemGuestLink") ? [] : await listAbandonedWrites(urls.primaryUrl);
  const refusal = await supersedeWrites(urls, abandoned, init, pathname.includes(".AdminService/"));
  if (refusal) return refusal;
  let hasReplacedId = false;
  for (let write = beginWrite(urls.primaryUrl); ; write = beginWrite(urls.primaryUrl, write)) {
    const markEnded = await markPending(write.listed);
    let isAbandoned = true;
    try {
      const response = await sendRequest(urls, pathname + write.query, init);
      if (response.headers.has(staleHeader)) {
        const isReplaced = write.handleStaleEpoch();
        // One replacement suffices, because only the server has seen the new ID.
        if (!isReplaced || !hasReplacedId) {
          hasReplacedId ||= isReplaced;
          isAbandoned = false;
          continue;
        }
      }
      isAbandoned = isResultUnknown(response);
      return response;
    } finally {
      if (isAbandoned) write.abandon();
      markEnded(isAbandoned);
    }
  }
}

/** Makes the server refuse `writes` from now on, with the token in `init`. Returns the response that failed to, if any. */
export async function supersedeWrites(
  urls: ServerUrls,
  writes: readonly AbandonedWrite[],
  init: RequestInit,
  isAdmin = false,
): Promise<Response | undefined> {
  for (const { clientId, epoch, markSuperseded } of writes) {
    const path = `${isAdmin ? adminFencePath : roomFencePath}?client=${clientId}&epoch=${epoch}`;
    const response = await sendRequest(urls, path, { ...init, method: "POST", redirect: "error", body: emptyBytes });
    if (isResultUnknown(response) && !response.headers.has(staleHeader)) return response;
    markSuperseded();
  }
  return undefined;
}

/** `path` includes the query. */
async function sendRequest(urls: ServerUrls, path: string, init: RequestInit): Promise<Response> {
  const serverUrl = urls.getFirst();
  const avoidUrl = () => urls.avoid(serverUrl);
  const timeoutMs = urls.count > 1 ? responseFailoverTimeoutMs : responseTimeoutMs;
  let detectSilence: SilenceDetector | undefined;
  if (/\/Watch(Rosters|MyRooms|Events)$/.test(path)) {
    // The status is 200 even if the body has only an error. Connect aborts `init.signal` at any end of the call.
    init.signal?.addEventListener("abort", avoidUrl, { once: true });
    detectSilence = createWatchDetector(
      timeoutMs,
      path.endsWith("/WatchRosters") ? watchTimeoutMs : quietWatchTimeoutMs,
    );
  } else if (!new Headers(init.headers).has("Connect-Timeout-Ms")) {
    detectSilence = createProbingDetector(serverUrl, timeoutMs + getUploadDurationMs(init));
  }
  const failoverTimer = setTimeout(avoidUrl, failoverTimeoutMs);
  try {
    const watchNode: NodeWatch | undefined =
      getUploadDurationMs(init) === 0
        ? (onLoss) => watchForNodeLoss(urls, serverUrl, path.endsWith("/WatchAdmission"), onLoss)
        : undefined;
    const pooledInit = { ...init, credentials: selectPool(serverUrl) };
    const response = await fetchUntilSilent(serverUrl + path, pooledInit, avoidUrl, detectSilence, watchNode);
    if (unavailableStatuses.includes(response.status) && !response.headers.has(staleHeader)) avoidUrl();
    if (isMethodMissing(response)) {
      void response.body?.cancel();
      throw new ConnectError(
        `the server lacks ${path.split("?")[0]}; upgrade it, or check its URL`,
        Code.Unimplemented,
      );
    }
    clearTimeout(failoverTimer);
    // A failure in the body of a unary response counts as one before its headers.
    return isStream(response) || !response.body ? response : new Response(await readBody(response.body), response);
  } catch (error) {
    avoidUrl();
    throw error;
  } finally {
    clearTimeout(failoverTimer);
  }
}

/**
 * Calls `onSilence` if the server is silent for too long, until the returned function is called. `response` is
 * undefined during the wait for the headers.
 */
type SilenceDetector = (onSilence: (message: string) => void, response?: Response) => () => void;

/** Runs during the wait for the headers, until the returned function is called. */
type NodeWatch = (onLoss: (error: ConnectError) => void) => () => void;

/**
 * Measures `timeoutMs` in two consecutive halves, and returns a function that stops it. A pause of this process consumes
 * only the half in which it starts, which leaves the second for reading what the server has sent meanwhile.
 */
function startSilenceTimer(timeoutMs: number, onTimeout: () => void): () => void {
  let timer = setTimeout(() => {
    timer = setTimeout(onTimeout, timeoutMs / 2);
  }, timeoutMs / 2);
  return () => clearTimeout(timer);
}

function createWatchDetector(startTimeoutMs: number, silenceTimeoutMs: number): SilenceDetector {
  return (onSilence, response) => {
    const timeoutMs = response ? silenceTimeoutMs : startTimeoutMs;
    const message = `the server has sent nothing on the stream for ${timeoutMs} ms, not even a keep-alive`;
    return startSilenceTimer(timeoutMs, () => onSilence(message));
  };
}

/** Returns how long a probe may wait behind `body`, whose progress `fetch` does not report. */
function getUploadDurationMs({ body }: RequestInit): number {
  const size = ArrayBuffer.isView(body) ? body.byteLength : 0;
  return Math.min(Math.floor(size / minUploadRate) * 1_000, maxUploadDurationMs);
}

/** A request may take any time while its node answers probes, which replace the HTTP/2 pings that a script cannot send. */
function createProbingDetector(serverUrl: string, probeTimeoutMs: number): SilenceDetector {
  return (onSilence) => {
    const timeoutMs = failoverTimeoutMs + probeTimeoutMs;
    const message = `the server has answered neither the request nor /healthz for ${timeoutMs} ms`;
    const startTimer = () => startSilenceTimer(timeoutMs, () => onSilence(message));
    const abortController = new AbortController();
    const { signal } = abortController;
    let stopTimer = startTimer();
    const restartTimer = () => {
      stopTimer();
      if (!signal.aborted) stopTimer = startTimer();
    };
    const probeTimer = setInterval(() => {
      const probe = fetch(`${serverUrl}/healthz`, {
        method: "HEAD",
        mode: "no-cors",
        credentials: selectPool(serverUrl),
        cache: "no-store",
        signal,
      });
      probe.then(restartTimer, () => undefined);
    }, failoverTimeoutMs);
    return () => {
      abortController.abort();
      clearInterval(probeTimer);
      stopTimer();
    };
  };
}

/**
 * Is `fetch`, but fails as Unavailable if the transport fails, or when `detectSilence` says so. Only the wait for bytes
 * counts as silence, so a slow reader or a large response does not end the request.
 */
async function fetchUntilSilent(
  url: string,
  init: RequestInit,
  avoidUrl: () => void,
  detectSilence?: SilenceDetector,
  watchNode?: NodeWatch,
): Promise<Response> {
  const abortController = new AbortController();
  const { signal } = abortController;
  init.signal?.throwIfAborted();
  init.signal?.addEventListener("abort", () => abortController.abort(init.signal?.reason), { once: true });
  const handleSilence = (message: string) => {
    avoidUrl();
    abortController.abort(new ConnectError(message, Code.Unavailable));
  };
  // With `redirect: "error"`, Node's fetch ignores an abort after a garbage collection. So the wait observes `signal`
  // itself, and an abort cancels the reader.
  const awaitServer = <T>(pending: Promise<T>, response?: Response): Promise<T> => {
    const result = new Deferred<T>();
    pending.then(result.resolve, (cause: unknown) => {
      result.reject(
        new ConnectError(ConnectError.from(cause).rawMessage, Code.Unavailable, undefined, undefined, cause),
      );
    });
    return result.wait(signal).finally(detectSilence?.(handleSilence, response));
  };
  const stopWatch = watchNode?.((error) => abortController.abort(error));
  const response = await awaitServer(fetch(url, { ...init, signal })).finally(stopWatch);
  if (!response.body) return response;
  const reader = response.body.getReader();
  signal.addEventListener("abort", () => void reader.cancel().catch(() => undefined), { once: true });
  const envelopes = isStream(response) ? new EnvelopeScanner() : undefined;
  const body = new ReadableStream<Uint8Array>({
    async pull(controller) {
      const { done, value } = await awaitServer(reader.read(), response);
      signal.throwIfAborted();
      if (value) envelopes?.scanChunk(value);
      // A proxy can end the response cleanly when it loses the server.
      if (done && envelopes?.hasEnded === false)
        throw new ConnectError("the stream ended before its last envelope", Code.Unavailable);
      if (done) controller.close();
      else controller.enqueue(value);
    },
    cancel: (reason) => reader.cancel(reason),
  });
  return new Response(body, response);
}

function isStream(response: Response): boolean {
  return response.headers.get("Content-Type")?.startsWith("application/connect+") ?? false;
}

/** Unlike `Response.bytes`, it fails with the error of `body` in every browser. */
async function readBody(body: ReadableStream<Uint8Array>): Promise<Bytes> {
  const chunks: Uint8Array[] = [];
  const reader = body.getReader();
  for (let next = await reader.read(); !next.done; next = await reader.read()) chunks.push(next.value);
  return concatBytes(...chunks);
}
