import { ConnectError } from "@connectrpc/connect";
import {
  type Denial,
  ErrorCode,
  type Error as ErrorMessage,
  ErrorSchema,
  type Receipt,
} from "./generated/rollcall/v1/common_pb.js";
import { LeaveReason } from "./generated/rollcall/v1/event_pb.js";

const frameErrorMessages = {
  muted: "the device is muted: no key is confirmed to be held by current members only",
  "not-sender": "the device is a listener: call startSpeaking, or update the call with isSender",
  "not-speaking": "the device is not speaking: call startSpeaking",
  "not-permitted": "the room's stage gives the sender no right to send",
  "unknown-sender": "the frame's sender is not in the roster",
  "rejected-sender": "the frame's sender has not proved its pinned identity",
  "missing-key": "the frame's key is not held",
  replay: "the frame is a duplicate, or arrives more than 8 s after a later one of its track",
  authentication: "the frame failed authentication",
  malformed: "the frame has no valid SFrame header",
};

export type FrameErrorCode = keyof typeof frameErrorMessages;

/** A failure to encrypt or decrypt one frame. The call goes on: drop the frame. */
export class FrameError extends Error {
  override readonly name = "FrameError";

  constructor(readonly code: FrameErrorCode) {
    super(frameErrorMessages[code]);
  }
}

/** A refusal by the home server. The SDK retries the retryable codes by itself, unless there is an `unsavedReceipt`. */
export class ServerError extends Error {
  override readonly name = "ServerError";
  readonly code: ErrorCode;
  readonly retryAfterMs: number;
  /** Why the user or the device may not join, if the server has said so. */
  readonly denial: Denial | undefined;
  /** The result of `findUnsavedReceipt`. */
  readonly unsavedReceipt: Receipt | undefined;

  constructor(error: ErrorMessage) {
    super(error.message);
    this.code = error.code;
    this.retryAfterMs = error.retryAfterMs;
    this.denial = error.denial;
    this.unsavedReceipt = error.unsavedReceipt;
  }

  get isRetryable(): boolean {
    return [ErrorCode.RATE_LIMITED, ErrorCode.UNAVAILABLE, ErrorCode.STORAGE_FAILED].includes(this.code);
  }
}

/**
 * Returns undefined unless `error`, that of a request, says that a restriction is in force on the server but not saved
 * on its mirrors yet. That is no refusal. A repetition succeeds once it is saved, and the SDK sends none.
 */
export function findUnsavedReceipt(error: unknown): Receipt | undefined {
  if (error instanceof ServerError) return error.unsavedReceipt;
  return ConnectError.from(error).findDetails(ErrorSchema)[0]?.unsavedReceipt;
}

/** The cause of a call that the server ended. */
export class RemovedError extends Error {
  override readonly name = "RemovedError";

  constructor(
    readonly reason: LeaveReason,
    /** The details of REMOVED_FROM_ROOM and ACCESS_REVOKED, if the server has given any. */
    readonly denial: Denial | undefined,
  ) {
    super(`the server ended the membership: ${LeaveReason[reason]}`);
  }
}

/** For a token function that will never have another token. The call that asked for one ends with this error. */
export class SignedOutError extends Error {
  override readonly name = "SignedOutError";

  constructor(message = "the user is signed out") {
    super(message);
  }
}

export function convertToError(cause: unknown): Error {
  return cause instanceof Error ? cause : new Error(String(cause));
}
