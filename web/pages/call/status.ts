// The words in which the page states the call's condition.

import { type CallState, LeaveReason, ServerError } from "@rollcall/client";
import type { Status } from "../dom.js";
import { describeDenial, describeJoinFailure } from "./failures.js";
import type { MediaState } from "./media/forwarder.js";
import type { Notice } from "./ui/notice.js";

export interface CallStatus extends Status {
  /** The explanation under the header, if the condition needs one. */
  readonly notice?: Notice | undefined;
}

const removalNotices: Partial<Record<LeaveReason, Notice>> = {
  [LeaveReason.REPLACED]: { text: "You joined this call in another tab, so this one has left it.", canRejoin: true },
  [LeaveReason.REMOVED_FROM_ROOM]: { text: "You are no longer in this room.", canRejoin: true },
  [LeaveReason.REMOVED_FROM_CALL]: {
    text: "A moderator removed you from the call, or you hung up this device from another.",
    canRejoin: true,
  },
  [LeaveReason.ACCESS_REVOKED]: {
    text: "Your server's operator suspended your account or revoked this device. Contact them to get access again.",
  },
};

const connectedStatuses = {
  sending: { severity: "success", label: "Connected" },
  muted: { severity: "neutral", label: "Muted" },
  listening: { severity: "success", label: "Listening" },
} as const;

/** A hang-up takes effect on this page at once, whenever the server confirms it. */
export function isOver({ phase }: Pick<CallState, "phase">): boolean {
  return phase === "leaving" || phase === "ended";
}

export function describeCall(
  state: CallState,
  mediaState: MediaState,
  mode: keyof typeof connectedStatuses,
): CallStatus {
  if (state.phase === "ended") return describeEnd(state);
  if (state.phase === "leaving") {
    const text = "You hung up. Until your server confirms that, the others may still list you, for up to a minute.";
    return { severity: "neutral", label: "Left", notice: { text, canRejoin: true } };
  }
  if (state.phase === "joining") return describeJoin(state);
  const mediaFailure =
    mediaState === "failed" ? " The media server does not answer either, so no messages arrive." : "";
  if (state.isMuted && mode !== "listening") {
    const text = "Your server has not confirmed who is in the call, so this page sends nothing until it does.";
    const progress = state.phase === "reconnecting" ? " Reconnecting." : "";
    return { severity: "error", label: "Muted for safety", notice: { text: text + mediaFailure + progress } };
  }
  if (state.phase === "reconnecting") {
    const outcome = mediaFailure || " Messages may continue for a few seconds.";
    const text = `The connection to your server is lost.${outcome} Reconnecting.`;
    return { severity: "warning", label: "Reconnecting", notice: { text } };
  }
  if (mediaState === "connecting") return { severity: "neutral", label: "Joining" };
  if (mediaState === "failed") {
    const text =
      "The media server does not answer, so you cannot send or receive messages. This page keeps trying. Check that you copied the whole link. If it lasts, tell the organiser.";
    return { severity: "error", label: "No media", notice: { text } };
  }
  if (mediaState === "absent") {
    const text =
      "Neither your link nor the room names a media server, so nobody is heard. Check that you copied the whole link. A moderator can name one under Settings.";
    return { severity: "error", label: "No media", notice: { text } };
  }
  return connectedStatuses[mode];
}

function describeJoin({ reason, error }: CallState): CallStatus {
  const detail = error?.message;
  if (reason === LeaveReason.LEASE_EXPIRED) {
    const text = "Your server heard nothing from this page for too long, and removed it. Joining again.";
    return { severity: "warning", label: "Rejoining", notice: { text, detail } };
  }
  if (!error) return { severity: "neutral", label: "Joining" };
  const text =
    error instanceof ServerError
      ? "Your server answers, but cannot admit you yet: it is busy, or cannot reach the room's servers. This page keeps trying. If it lasts, check the link with the organiser."
      : "Your server is busy or cannot be reached. Check your connection. This page keeps trying.";
  return { severity: "warning", label: "Joining", notice: { text, detail } };
}

function describeEnd({ reason, error }: CallState): CallStatus {
  if (reason === LeaveReason.HANG_UP) {
    return { severity: "neutral", label: "Left", notice: { text: "You hung up.", canRejoin: true } };
  }
  if (reason === LeaveReason.CALL_ENDED) {
    const notice = { text: "A moderator ended the call for everyone.", canRejoin: true };
    return { severity: "neutral", label: "Call ended", notice };
  }
  const notice = removalNotices[reason];
  if (notice) return { severity: "error", label: "Removed", notice: describeDenial(error) ?? notice };
  return { severity: "error", label: "Not in the call", notice: describeJoinFailure(error) };
}
