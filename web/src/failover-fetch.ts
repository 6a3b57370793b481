import { Code, ConnectError } from "@connectrpc/connect";
import type { ServerUrls } from "./server-urls.js";

/** The base of each request's URL, which `createFailoverFetch` replaces. */
export const placeholderUrl = "https://server.invalid";

/** After a request has had no response for this long, later ones go to another URL. */
const failoverTimeoutMs = 3_000;
/** The wait for a stream's first response. It covers the start of a server, which answers once it is ready. */
const watchStartTimeoutMs = 15_000;
/** Replaces `watchStartTimeoutMs` if the server has other URLs. It covers a node's wait for an election. */
const watchFailoverTimeoutMs = 5_000;
/** Three of the server's keep-alive intervals. */
const watchTimeoutMs = 3_000;
/** A server of an earlier release lacks this header, and its idle stream is silent. */
const keepAliveHeader = "Rollcall-Keep-Alive-Ms";
const unavailableStatuses = [502, 503, 504];

/**
 * Returns a `fetch` that sends each request to the first of `urls`, and avoids a URL whose node fails. `fetch` does not
 * say whether a failed request was sent, so only the next one goes to another URL.
 */
export function createFailoverFetch(urls: ServerUrls): typeof fetch {
  return async (input, init = {}) => {
    const serverUrl = urls.getFirst();
    const { pathname } = new URL(input instanceof Request ? input.url : input);
    const avoidUrl = () => urls.avoid(serverUrl);
    const failoverTimer = setTimeout(avoidUrl, failoverTimeoutMs);
    try {
      if (pathname.endsWith("/WatchRosters")) {
        const timeoutMs = urls.count > 1 ? watchFailoverTimeoutMs : watchStartTimeoutMs;
        return await openWatch(serverUrl + pathname, init, timeoutMs, avoidUrl);
      }
      const response = await fetch(serverUrl + pathname, init);
      if (unavailableStatuses.includes(response.status)) avoidUrl();
      return response;
    } catch (error) {
      avoidUrl();
      throw error;
    } finally {
      clearTimeout(failoverTimer);
    }
  };
}

/**
 * Opens a WatchRosters stream, which fails as Unavailable when its server is silent. Only the wait for bytes counts
 * as silence, so a slow reader or a large response does not end the stream. `onEnd` runs at any end of the stream,
 * because its status is 200 even if its body has only an error.
 */
async function openWatch(url: string, init: RequestInit, startTimeoutMs: number, onEnd: () => void): Promise<Response> {
  const abortController = new AbortController();
  const signal = AbortSignal.any([abortController.signal, ...(init.signal ? [init.signal] : [])]);
  const awaitServer = async <T>(pending: Promise<T>, timeoutMs: number): Promise<T> => {
    const message = `the server has sent nothing on the WatchRosters stream for ${timeoutMs} ms`;
    const timer = setTimeout(() => abortController.abort(new ConnectError(message, Code.Unavailable)), timeoutMs);
    try {
      return await pending;
    } catch (error) {
      // Some runtimes discard the reason of an abort.
      abortController.signal.throwIfAborted();
      throw error;
    } finally {
      clearTimeout(timer);
    }
  };
  // Connect aborts `init.signal` when the call ends, whatever its result.
  init.signal?.addEventListener("abort", onEnd, { once: true });
  const response = await awaitServer(fetch(url, { ...init, signal }), startTimeoutMs);
  if (!response.body || !response.headers.has(keepAliveHeader)) return response;
  const reader = response.body.getReader();
  const body = new ReadableStream<Uint8Array>({
    async pull(controller) {
      const { done, value } = await awaitServer(reader.read(), watchTimeoutMs);
      if (done) controller.close();
      else controller.enqueue(value);
    },
    cancel: (reason) => reader.cancel(reason),
  });
  return new Response(body, response);
}
