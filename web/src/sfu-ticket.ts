import { Code, ConnectError } from "@connectrpc/connect";
import type { Call } from "./call.js";
import { millisecond } from "./clock.js";
import { ServerError } from "./errors.js";
import { ErrorSchema } from "./generated/rollcall/v1/common_pb.js";
import { encodeMembershipId, type MembershipId } from "./identity.js";
import { createServices } from "./services.js";
import type { Device } from "./session.js";

const retryDelay = 250 * millisecond;
/** The last means that the membership has ended, which the call is about to learn. */
const retryableCodes = [Code.Unavailable, Code.ResourceExhausted, Code.FailedPrecondition];

export interface SfuTicketOptions {
  /** Defaults to the room's setting `sfu_url`, which a room of version 3 lacks. */
  readonly sfuUrl?: string | undefined;
  readonly signal?: AbortSignal | undefined;
}

/** Proves the device's membership to one SFU for 60 s. */
export interface SfuTicket {
  /** A JWT that the home server has signed. */
  readonly ticket: string;
  /** Its audience. */
  readonly sfuUrl: string;
  readonly membershipId: MembershipId;
  /** The right to send, which a listener can have too. */
  readonly maySend: boolean;
}

/** Implements `Call.getSfuTicket`. */
export async function fetchSfuTicket(
  call: Call,
  device: Device,
  roomId: string,
  { sfuUrl = "", signal }: SfuTicketOptions,
): Promise<SfuTicket> {
  const serverUrl = device.serverUrls.getFirst();
  const fallbackUrls = device.serverUrls.listOthers(serverUrl);
  const { sfu } = createServices({ serverUrl, fallbackUrls, token: device.token });
  for (;;) {
    await call.waitJoined(signal);
    const [{ phase, error }, membershipId] = [call.getState(), call.getMembershipId()];
    if (phase === "leaving" || phase === "ended") throw error ?? new Error("the device has left the call");
    try {
      if (membershipId) {
        const request = { roomId, membershipId: encodeMembershipId(membershipId), sfuUrl };
        const response = await sfu.getSfuTicket(request, signal && { signal });
        return { ticket: response.ticket, sfuUrl: response.sfuUrl, membershipId, maySend: response.maySend };
      }
    } catch (failure) {
      signal?.throwIfAborted();
      if (!(failure instanceof ConnectError)) throw failure;
      const [detail] = failure.findDetails(ErrorSchema);
      if (!retryableCodes.includes(failure.code)) throw detail ? new ServerError(detail) : failure;
    }
    await new Promise<void>((resolve) => device.clock.startTimer(retryDelay, resolve));
  }
}
