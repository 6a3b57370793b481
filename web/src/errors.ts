import { ErrorCode, type Error as ErrorMessage } from "./generated/rollcall/v1/common_pb.js";

const frameErrorMessages = {
  muted: "the device is muted: no key is confirmed to be held by current members only",
  "not-sender": "the device is a listener: update the call with isSender",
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

/** A refusal by the home server. The SDK retries the retryable codes by itself. */
export class ServerError extends Error {
  override readonly name = "ServerError";
  readonly code: ErrorCode;
  readonly retryAfterMs: number;

  constructor(error: ErrorMessage) {
    super(error.message);
    this.code = error.code;
    this.retryAfterMs = error.retryAfterMs;
  }

  get isRetryable(): boolean {
    return [ErrorCode.RATE_LIMITED, ErrorCode.UNAVAILABLE, ErrorCode.STORAGE_FAILED].includes(this.code);
  }
}

export function convertToError(cause: unknown): Error {
  return cause instanceof Error ? cause : new Error(String(cause));
}
