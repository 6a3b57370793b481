// The words in which the page states the call's condition.

import { type CallState, LeaveReason } from "@rollcall/client";
import type { Status } from "../dom.js";

export interface CallStatus extends Status {
  /** The explanation under the header, if the condition needs one. */
  readonly notice: string;
}

const removalNotices: Partial<Record<LeaveReason, string>> = {
  [LeaveReason.REPLACED]: "This device joined the call from another tab.",
  [LeaveReason.REMOVED_FROM_ROOM]:
    "You were removed from the room: you were kicked or banned, or left it on another device.",
  [LeaveReason.REMOVED_FROM_CALL]: "A moderator removed you from the call.",
  [LeaveReason.CALL_ENDED]: "A moderator ended the call for everyone.",
  [LeaveReason.ACCESS_REVOKED]: "Your server's operator suspended your account or revoked this device.",
};

export function describeCall(state: CallState, isMutedByUser: boolean): CallStatus {
  const cause = state.error ? ` Last error: ${state.error.message}.` : "";
  if (state.phase === "ended") return describeEnd(state);
  if (state.phase === "leaving") return { severity: "neutral", label: "Hanging up", notice: "" };
  if (state.phase === "joining" && state.reason === LeaveReason.LEASE_EXPIRED) {
    const notice = "Your server heard nothing from this page for too long, and removed it. Joining again.";
    return { severity: "warning", label: "Rejoining", notice: notice + cause };
  }
  if (state.phase === "joining") {
    return {
      severity: cause ? "warning" : "neutral",
      label: "Joining",
      notice: cause && `Still trying to join.${cause}`,
    };
  }
  if (state.isMuted) {
    const notice = "Your server has not confirmed who is in the call, so this page sends nothing until it does.";
    const progress = state.phase === "reconnecting" ? " Reconnecting." : "";
    return { severity: "error", label: "Muted for safety", notice: notice + progress };
  }
  if (state.phase === "reconnecting") {
    const notice =
      "The connection to your server is lost. Messages continue for a few seconds while this page reconnects.";
    return { severity: "warning", label: "Reconnecting", notice };
  }
  return isMutedByUser
    ? { severity: "neutral", label: "Muted", notice: "" }
    : { severity: "success", label: "Connected", notice: "" };
}

function describeEnd({ reason, error }: CallState): CallStatus {
  if (reason === LeaveReason.HANG_UP) return { severity: "neutral", label: "Left", notice: "You hung up." };
  const notice = removalNotices[reason];
  if (notice) return { severity: "error", label: "Removed", notice };
  return {
    severity: "error",
    label: "Not in the call",
    notice: `The call failed: ${error?.message ?? "no reason given"}.`,
  };
}
