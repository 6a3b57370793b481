import type { MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import { ServerError, SignedOutError } from "./errors.js";
import { Deferred } from "./events.js";
import { ErrorSchema } from "./generated/rollcall/v1/common_pb.js";
import type { WatchEventsRequestSchema, WatchEventsResponse } from "./generated/rollcall/v1/event_service_pb.js";
import type { Services } from "./services.js";

const minRetryDelayMs = 200;
const maxRetryDelayMs = 3_000;

export interface WatchOptions {
  /** Ends the iteration without an error. */
  readonly signal?: AbortSignal | undefined;
  /** Called with each failure after which the stream is opened again. */
  readonly onRetry?: ((error: Error) => void) | undefined;
}

/** Yields the responses of a stream, which it opens again after each retryable failure. It throws any other failure. */
export async function* resumeWatch<Response>(
  open: (signal: AbortSignal) => AsyncIterable<Response>,
  { signal, onRetry }: WatchOptions,
): AsyncGenerator<Response, void> {
  for (let delayMs = minRetryDelayMs; !signal?.aborted; delayMs = Math.min(2 * delayMs, maxRetryDelayMs)) {
    // Connect does not end a request whose consumer stops iterating.
    const attempt = new AbortController();
    const abort = () => attempt.abort();
    signal?.addEventListener("abort", abort);
    try {
      for await (const response of open(attempt.signal)) {
        delayMs = minRetryDelayMs;
        yield response;
      }
    } catch (cause) {
      if (signal?.aborted) return;
      const error = ConnectError.from(cause);
      throwIfFinal(error);
      onRetry?.(error);
    } finally {
      signal?.removeEventListener("abort", abort);
      abort();
    }
    const elapsed = new Deferred<void>();
    const timer = setTimeout(elapsed.resolve, (delayMs * (1 + Math.random())) / 2);
    await elapsed.wait(signal).catch(() => clearTimeout(timer));
  }
}

function throwIfFinal(error: ConnectError): void {
  if (error.cause instanceof SignedOutError) throw error.cause;
  if (error.code === Code.Unimplemented) throw error;
  if (error.findDetails(ErrorSchema).some((detail) => !new ServerError(detail).isRetryable)) throw error;
}

/**
 * Is `services.events.watchEvents`, and continues from its last cursor after a restart, a failover or an outage. It omits
 * the keep-alives that repeat the cursor, and throws a final error, such as `NotFound` for an invalid cursor.
 */
export async function* watchEvents(
  services: Services,
  request: MessageInitShape<typeof WatchEventsRequestSchema> = {},
  options: WatchOptions = {},
): AsyncGenerator<WatchEventsResponse, void> {
  const { roomIds = [], acceptsDeletions = false } = request;
  let cursor = request.cursor ?? "";
  const open = (signal: AbortSignal) => services.events.watchEvents({ cursor, roomIds, acceptsDeletions }, { signal });
  for await (const response of resumeWatch(open, options)) {
    if (response.cursor === cursor) continue;
    ({ cursor } = response);
    yield response;
  }
}
