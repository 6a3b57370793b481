// A server of release 0.3 drops the fields that it lacks, and executes the rest of the request.

import { isMessage } from "@bufbuild/protobuf";
import { Code, ConnectError, type Interceptor } from "@connectrpc/connect";
import {
  CreateRoomRequestSchema,
  EndCallRequestSchema,
  InviteUserRequestSchema,
} from "./generated/rollcall/v1/room_service_pb.js";

/** Refuses a request with such a field, unless `callLaterMethod` shows that the server has a later release. */
export function createReleaseCheck(callLaterMethod: (signal: AbortSignal) => Promise<unknown>): Interceptor {
  return (next) => async (request) => {
    const field = findFieldAfterRelease03(request.message);
    if (field) {
      await callLaterMethod(request.signal).catch((error: unknown) => {
        const { code } = ConnectError.from(error);
        if (code === Code.InvalidArgument) return;
        if (code !== Code.Unimplemented) throw error;
        const text = `${field} needs a later server than release 0.3, so the request was not sent; upgrade it`;
        throw new ConnectError(text, code);
      });
    }
    return next(request);
  };
}

function findFieldAfterRelease03(message: unknown): string | undefined {
  if (isMessage(message, CreateRoomRequestSchema) && message.roomVersion > 3) return "room_version";
  if (isMessage(message, EndCallRequestSchema) && message.closesCall) return "closes_call";
  if (isMessage(message, InviteUserRequestSchema) && message.ringUntil) return "ring_until";
  return undefined;
}

/** Release 0.3 answers an unknown service with 405, and an unknown method with 404. The code NotFound has a JSON body. */
export function isMethodMissing({ status, headers }: Response): boolean {
  return status === 405 || (status === 404 && (headers.get("Content-Type") ?? "").startsWith("text/plain"));
}
