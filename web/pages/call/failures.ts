// The words in which the page states an error.

import { ConnectError } from "@connectrpc/connect";
import { DenialCause, ErrorCode, findUnsavedReceipt, RemovedError, ServerError } from "@rollcall/client";
import { ErrorSchema } from "../../src/generated/rollcall/v1/common_pb.js";
import { formatError } from "../dom.js";
import { type Notice, NoticeError } from "./ui/notice.js";

export const damagedLinkText =
  "This link is incomplete or damaged. Copy the whole link again, or ask the organiser for a new one.";

/** The refusals that no retry with the same link can overcome. */
const linkFailureTexts: Partial<Record<ErrorCode, string>> = {
  [ErrorCode.INVALID_ARGUMENT]: damagedLinkText,
  [ErrorCode.TOO_LARGE]: damagedLinkText,
  [ErrorCode.UNAUTHENTICATED]:
    "This server does not accept your link. Check that you copied all of it, or ask the organiser for a new one.",
  [ErrorCode.TOKEN_EXPIRED]: "Your link has expired. Ask the organiser for a new one, and open it to join.",
  [ErrorCode.NOT_FOUND]: "The room in this link does not exist. Ask the organiser for a new link.",
};

const joinFailureTexts: Partial<Record<ErrorCode, string>> = {
  [ErrorCode.FORBIDDEN]: "You are not allowed into this room. Ask a moderator to let you in, then join again.",
  [ErrorCode.LIMIT_EXCEEDED]:
    "The call is full, or you are in too many calls. Hang up on your other devices, or try again later.",
};

const newLinkAdvice = "Ask the organiser for a new one.";
const admissionNotices: Partial<Record<DenialCause, Notice>> = {
  [DenialCause.KNOCK_REFUSED]: {
    text: "A moderator did not admit you. You can ask again in a minute.",
    canRejoin: true,
  },
  [DenialCause.GUESTS_REFUSED]: { text: "This room admits no guests. Ask the organiser for an invitation." },
  [DenialCause.LINK_INVALID]: { text: damagedLinkText },
  [DenialCause.LINK_EXPIRED]: { text: `This guest link has expired. ${newLinkAdvice}` },
  [DenialCause.LINK_REVOKED]: { text: `This guest link has been revoked. ${newLinkAdvice}` },
  [DenialCause.LINK_USED_UP]: { text: `This guest link has reached its number of guests. ${newLinkAdvice}` },
};

/** Returns the server's code for a refused device message or RPC. */
function getErrorCode(error: unknown): ErrorCode {
  if (error instanceof ServerError) return error.code;
  return ConnectError.from(error).findDetails(ErrorSchema)[0]?.code ?? ErrorCode.UNSPECIFIED;
}

function getDenial(error: unknown) {
  return error instanceof RemovedError || error instanceof ServerError ? error.denial : undefined;
}

export function isKick(error: unknown): boolean {
  return getDenial(error)?.cause === DenialCause.KICKED;
}

/** Says why the user was removed or may not join, if the server has given the cause. */
export function describeDenial(error: unknown): Notice | undefined {
  const denial = getDenial(error);
  if (!denial) return undefined;
  const moderator = denial.moderatorId ? `A moderator (${isolateText(denial.moderatorId)})` : "A moderator";
  const reason = denial.reason && ` Their reason: “${isolateText(denial.reason)}”.`;
  switch (denial.cause) {
    case DenialCause.BANNED:
      return {
        text: `${moderator} banned you from this room.${reason} You can join only if a moderator lifts the ban.`,
        canRejoin: true,
      };
    case DenialCause.KICKED:
      return {
        text: `${moderator} removed you from this room.${reason} If it is locked, you need an invitation to return.`,
        canRejoin: true,
      };
    case DenialCause.LEFT_ROOM:
      return { text: "You left this room, on another device or in another app.", canRejoin: true };
    case DenialCause.NOT_INVITED:
      return {
        text: "This room is locked. Ask a moderator to invite you, or for a new link if you are a guest.",
        canRejoin: true,
      };
    case DenialCause.REMOVED_BY_OPERATOR:
      return { text: "Your server's operator removed you from this call.", canRejoin: true };
    case DenialCause.SUSPENDED:
      return { text: "Your server's operator suspended your account. Contact them to get access again." };
    case DenialCause.DEVICE_REVOKED:
      return { text: "Your server's operator revoked this browser's access. Contact them to restore it." };
    default:
      return admissionNotices[denial.cause];
  }
}

/** Keeps the direction of `text` from reordering the sentence around it. */
export function isolateText(text: string): string {
  return `\u2068${text}\u2069`;
}

export function describeLinkFailure(error: unknown): Notice | undefined {
  const text = linkFailureTexts[getErrorCode(error)];
  return text ? { text, detail: formatError(error) } : undefined;
}

export function describeJoinFailure(error: unknown): Notice {
  const text =
    joinFailureTexts[getErrorCode(error)] ??
    "The call failed. Join again, and if that fails too, tell your server's operator.";
  return describeDenial(error) ?? describeLinkFailure(error) ?? { text, detail: formatError(error), canRejoin: true };
}

/** For a failure that another attempt with the same guest link can overcome. */
export function describeRedemptionFailure(error: unknown): Notice {
  if (findUnsavedReceipt(error))
    return {
      text: "This link has a limit of guests, and the server cannot save its use just now. Nothing was used. Press Join again later, or ask the organiser for a link without a limit.",
      detail: formatError(error),
    };
  const cause =
    error instanceof ServerError ? "The server cannot take another guest just now" : "The server did not answer";
  return { text: `${cause}. Press Join again in a moment.`, detail: formatError(error) };
}

export function describeStartFailure(error: unknown): Notice {
  if (error instanceof NoticeError) return error.notice;
  return {
    text: "This browser cannot run the call. Allow this site to store data, or use a current Chrome, Edge, Firefox or Safari.",
    detail: formatError(error),
  };
}

/** After these, a request may still have changed the room. */
const inconclusiveCodes = [ErrorCode.UNAVAILABLE, ErrorCode.STORAGE_FAILED, ErrorCode.INTERNAL];

/** Describes the failure of a dialog's request. `isChange` is false for a request that only reads. */
export function describeRequestFailure(error: unknown, isChange = true): string {
  if (error instanceof NoticeError) return error.notice.text;
  if (!(error instanceof ConnectError || error instanceof ServerError)) return `This failed: ${formatError(error)}.`;
  const unsaved = findUnsavedReceipt(error);
  if (unsaved)
    return `This is in force here, but not saved yet: it has not reached ${unsaved.missingMirrors.join(", ")}. If your server loses its disk before then, it is undone. Repeat it later to confirm that it is saved.`;
  const code = getErrorCode(error);
  const outcome = isChange ? " The request may or may not have taken effect." : "";
  if (code === ErrorCode.TOKEN_EXPIRED) return "Your link has expired. Open a new one to moderate.";
  if (code === ErrorCode.UNSPECIFIED) return `Your server did not answer.${outcome} Check your connection.`;
  if (inconclusiveCodes.includes(code)) return `Your server reported: ${formatError(error)}.${outcome}`;
  return `Your server refused this: ${formatError(error)}.`;
}
