// Trades an SFU ticket for a LiveKit token.

import type { Call } from "../call.js";
import { ServerError } from "../errors.js";

/** The gateway waits up to 5 s for the device's entry. */
const requestTimeoutMs = 15_000;

export interface LiveKitAccess {
  readonly url: string;
  readonly token: string;
}

/** A failure that a retry does not repair. */
class RefusalError extends Error {}

export function isRefusal(error: unknown): boolean {
  return error instanceof RefusalError || (error instanceof ServerError && !error.isRetryable);
}

export async function fetchAccess(call: Call, url: string | undefined, signal: AbortSignal): Promise<LiveKitAccess> {
  signal = AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMs)]);
  const { ticket, sfuUrl } = await call.getSfuTicket({ sfuUrl: url, signal });
  if (!/^https?:/.test(sfuUrl)) {
    throw new RefusalError(`the SFU is the forwarder ${sfuUrl}, expected the https URL of "rollcall livekit"`);
  }
  const response = await fetch(`${sfuUrl}/token`, {
    method: "POST",
    // The default content type of a string needs no CORS preflight.
    body: JSON.stringify({ ticket }),
    signal,
  }).catch((cause: unknown) => {
    throw new Error(`cannot reach the LiveKit gateway ${sfuUrl}`, { cause });
  });
  const body = (await response.json().catch(() => ({}))) as Partial<LiveKitAccess & { message: string }>;
  if (response.ok && body.url && body.token) return { url: body.url, token: body.token };
  const isTemporary = response.status >= 500 || response.status === 429;
  const message = `the LiveKit gateway ${sfuUrl} answered ${response.status}: ${body.message ?? "no token"}`;
  throw isTemporary ? new Error(message) : new RefusalError(message);
}
