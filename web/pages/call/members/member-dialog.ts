// The dialog for one member: its identity, and what a moderator can do to it.

import type { Call, Member } from "@rollcall/client";
import { encodeHex } from "../../../src/bytes.js";
import { getElement, setText, setVisible } from "../../dom.js";
import type { PageContext } from "../context.js";
import type { DepartedUser } from "./departed-users.js";
import { confirmAction } from "../ui/dialog.js";
import { callOptions, type Room } from "../room.js";
import { getDisplayName } from "./roster-view.js";

const dialog = getElement("member-dialog", HTMLDialogElement);
const lockoutText = "It can still read messages for up to 15 s.";
let selectedMember: Member | undefined;

export function showMemberDialog(context: PageContext, call: Call, member: Member): void {
  const { client, room } = context;
  selectedMember = member;
  setText("member-name", getDisplayName(member));
  setText("member-user", member.userId);
  setText("member-device", member.deviceId);
  const isOtherMember = call.getState().phase !== "ended" && member.id !== call.getMembershipId();
  const isOwnUser = member.userId === client.getUserId();
  const canModerate = isOtherMember && room.canModerate(member.userId);
  setVisible("remove-device", canModerate || (isOtherMember && isOwnUser));
  setText("remove-device", isOwnUser ? "Hang up that device" : "Remove from call");
  setVisible("ban-user", canModerate);
  getElement("remove-device", HTMLButtonElement).onclick = () => confirmRemoval(room, member, isOwnUser);
  getElement("ban-user", HTMLButtonElement).onclick = () => {
    dialog.close();
    confirmBan(room, { userId: member.userId, name: getDisplayName(member) });
  };
  dialog.showModal();
  void showIdentity(context, call, member);
}

function confirmRemoval(room: Room, member: Member, isOwnUser: boolean): void {
  const request = { roomId: room.roomId, userId: member.userId, deviceId: member.deviceId };
  dialog.close();
  confirmAction({
    question: isOwnUser ? "Hang up your other device?" : `Remove ${getDisplayName(member)} from the call?`,
    consequence: `This device of ${member.userId} leaves the call, and can join again. ${lockoutText}`,
    buttonLabel: isOwnUser ? "Hang up that device" : "Remove",
    action: () =>
      isOwnUser
        ? room.service.removeFromCall(request, callOptions)
        : room.moderate((service) => service.removeFromCall(request, callOptions), member.userId),
  });
}

/** `onSettled` runs when the request has succeeded or failed. */
export function confirmBan(room: Room, { userId, name }: DepartedUser, onSettled?: () => void): void {
  const { roomId } = room;
  confirmAction({
    question: `Ban ${name}?`,
    consequence: `Every device of ${userId} leaves the call, and cannot return until you lift the ban under Moderate. ${lockoutText}`,
    buttonLabel: "Ban",
    hasReason: true,
    action: (reason) =>
      room.moderate((service) => service.banUser({ roomId, userId, reason }, callOptions), userId).finally(onSettled),
  });
}

async function showIdentity({ pins }: PageContext, call: Call, member: Member): Promise<void> {
  const isPinned = pins.isPinned(member);
  const bindPinButton = (identityKey: Uint8Array | undefined) => {
    setVisible("pin", isPinned || (identityKey !== undefined && member.id !== call.getMembershipId()));
    getElement("pin", HTMLButtonElement).onclick = () => {
      pins.setPin(member, isPinned ? undefined : identityKey);
      dialog.close();
    };
  };
  setText("member-identity", "Loading…");
  setText("pin", isPinned ? "Unpin identity" : "Pin identity");
  setText("member-pin", describePin(member, isPinned));
  bindPinButton(undefined);
  const signal = AbortSignal.timeout(callOptions.timeoutMs);
  const identityKey = await call.fetchIdentityKey(member.id, signal).catch(() => undefined);
  if (selectedMember !== member) return;
  setText("member-identity", identityKey ? encodeHex(identityKey).replace(/.{8}(?!$)/g, "$& ") : "Unavailable");
  bindPinButton(identityKey);
}

function describePin(member: Member, isPinned: boolean): string {
  if (member.isRejected) {
    return "This is not the identity that you pinned, so the device gets none of your keys. Ask its user outside this call before you unpin it.";
  }
  return isPinned
    ? "You pinned this identity. If the device joins with another one, it gets none of your keys."
    : "Compare this key outside the call, then pin it. If it ever changes, the device gets none of your keys.";
}
