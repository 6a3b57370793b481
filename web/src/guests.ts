// Guest links and the waiting room. See docs/rooms.md.

import { timestampDate } from "@bufbuild/protobuf/wkt";
import { Code, ConnectError } from "@connectrpc/connect";
import { ServerError } from "./errors.js";
import { Deferred } from "./events.js";
import { ErrorSchema } from "./generated/rollcall/v1/common_pb.js";
import type { Knock } from "./generated/rollcall/v1/knock_pb.js";
import { createServices, type ServerOptions, type Services } from "./services.js";

const minRetryDelayMs = 250;
const maxRetryDelayMs = 4_000;
/** Between the server's wait and the knock's lease. */
const knockTimeoutMs = 15_000;
const redemptionIdSize = 16;

/** The parts of a guest link's URL. */
export interface GuestUrl {
  readonly serverUrl: string;
  readonly roomId: string;
  readonly secret: string;
}

/** The secret is in the fragment, which a browser sends to no server. */
export function formatGuestUrl(serverUrl: string, roomId: string, secret: string): string {
  return `${serverUrl.replace(/\/+$/, "")}/#${new URLSearchParams({ room: roomId, guest: secret })}`;
}

/** Returns undefined unless `url` has the form of `formatGuestUrl`. */
export function parseGuestUrl(url: string): GuestUrl | undefined {
  const [serverUrl = "", fragment] = url.split("#", 2);
  const parameters = new URLSearchParams(fragment);
  const roomId = parameters.get("room");
  const secret = parameters.get("guest");
  return roomId && secret ? { serverUrl: serverUrl.replace(/\/*(\?.*)?$/, ""), roomId, secret } : undefined;
}

export interface RedeemOptions extends GuestUrl, Pick<ServerOptions, "fallbackUrls"> {
  /** The name that moderators and members see. */
  readonly name: string;
  readonly signal?: AbortSignal;
}

export interface Guest {
  /** Opens only the link's room. */
  readonly token: string;
  readonly userId: string;
  readonly roomName: string;
  readonly expiresAt: Date;
}

/**
 * Creates a guest, and retries until the server answers or `signal` aborts. Keep the result for a reload: each
 * redemption is a new guest, who must knock again. A refusal is a ServerError with a `denial`. If a link with
 * `maxUses` cannot save its use, the ServerError has an `unsavedReceipt`, and nothing is used.
 */
export async function redeemGuestLink(options: RedeemOptions): Promise<Guest> {
  const { roomId, secret, name, signal } = options;
  const { guests } = createServices({ ...options, token: "" });
  const requestId = crypto.getRandomValues(new Uint8Array(redemptionIdSize));
  const { token, userId, roomName, expiresAt } = await retryRequest(
    () => guests.redeemGuestLink({ roomId, secret, name, requestId }, signal && { signal }),
    signal,
  );
  return { token, userId, roomName, expiresAt: expiresAt ? timestampDate(expiresAt) : new Date(0) };
}

export interface AdmissionOptions {
  /** An abort withdraws the knock. */
  readonly signal?: AbortSignal;
  /** Called once, when the knock is in the waiting room. */
  readonly onWaiting?: () => void;
}

/**
 * Resolves when the user may join the room's call, and knocks until then. It retries through failovers and overload. A
 * refusal is a ServerError with a `denial`.
 */
export async function waitForAdmission(
  services: Pick<Services, "guests">,
  roomId: string,
  { signal, onWaiting }: AdmissionOptions = {},
): Promise<void> {
  const options = { timeoutMs: knockTimeoutMs, ...(signal && { signal }) };
  const knock = (returnsAtOnce: boolean) =>
    retryRequest(() => services.guests.watchAdmission({ roomId, returnsAtOnce }, options), signal);
  try {
    if ((await knock(true)).isAdmitted) return;
    onWaiting?.();
    while (!(await knock(false)).isAdmitted);
  } catch (error) {
    // If this fails, the knock's lease ends it.
    if (!(error instanceof ServerError)) services.guests.withdrawKnock({ roomId }).catch(() => undefined);
    throw error;
  }
}

export interface KnockList {
  /** Oldest first. */
  readonly knocks: readonly Knock[];
  /** It includes the knocks beyond the limit. */
  readonly totalCount: number;
}

/** Yields a room's knocks to a moderator, and again after each change, until `signal` aborts. `limit` defaults to 500. */
export async function* watchKnocks(
  services: Pick<Services, "guests">,
  roomId: string,
  { signal, limit = 0 }: { readonly signal?: AbortSignal; readonly limit?: number } = {},
): AsyncGenerator<KnockList, void> {
  let knownVersion = 0n;
  let knownCount = 0;
  while (!signal?.aborted) {
    const list = () => services.guests.listKnocks({ roomId, limit, knownVersion }, signal && { signal });
    const response = await retryRequest(list, signal).catch((error: unknown) => {
      if (!signal?.aborted) throw error;
    });
    if (!response) return;
    const { knocks, totalCount, version } = response;
    if (version !== knownVersion || totalCount !== knownCount) yield { knocks, totalCount };
    knownVersion = version;
    knownCount = totalCount;
  }
}

/** Repeats `send` after a retryable refusal or a failure of the transport. It throws any other refusal as a ServerError. */
async function retryRequest<Result>(send: () => Promise<Result>, signal?: AbortSignal): Promise<Result> {
  for (let delayMs = minRetryDelayMs; ; delayMs = Math.min(2 * delayMs, maxRetryDelayMs)) {
    let retryAfterMs = 0;
    try {
      return await send();
    } catch (cause) {
      signal?.throwIfAborted();
      const error = ConnectError.from(cause);
      const [detail] = error.findDetails(ErrorSchema);
      const refusal = detail && new ServerError(detail);
      const isTransient = [Code.Unavailable, Code.DeadlineExceeded].includes(error.code);
      if (refusal?.unsavedReceipt || !(refusal?.isRetryable ?? isTransient)) throw refusal ?? cause;
      retryAfterMs = refusal?.retryAfterMs ?? 0;
    }
    const elapsed = new Deferred<void>();
    const timer = setTimeout(elapsed.resolve, retryAfterMs + delayMs * Math.random());
    await elapsed.wait(signal).finally(() => clearTimeout(timer));
  }
}
