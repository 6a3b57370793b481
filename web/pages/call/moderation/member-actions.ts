// What a moderator can do to one member.

import { findUnsavedReceipt, type Member, MemberKind } from "@rollcall/client";
import { createButton } from "../../dom.js";
import type { DepartedUser } from "../members/departed-users.js";
import { getDisplayName } from "../members/names.js";
import { callOptions, moderatorLevel, type Room } from "../room.js";
import { confirmAction, type Dialog } from "../ui/dialog.js";

const lockoutText = "It can still read messages for up to 15 s.";

/** Returns the buttons of `dialog` for a member other than this page. Each closes the dialog unless it fails. */
export function createMemberButtons(room: Room, dialog: Dialog, member: Member, isOwnUser: boolean): HTMLElement[] {
  const { userId, stageRole } = member;
  const [target, name] = [{ roomId: room.roomId, userId }, getDisplayName(member)];
  const buttons: HTMLElement[] = [];
  const addRequest = (label: string, request: Parameters<Room["moderate"]>[0]) => {
    const sendRequest = () => room.moderate(request, userId).then(() => dialog.close());
    buttons.push(createButton(label, (button) => dialog.runRequest(sendRequest, button)));
  };
  const addConfirmation = (label: string, confirm: () => void, className = "danger") => {
    const handleClick = () => {
      dialog.close();
      confirm();
    };
    const button = createButton(label, handleClick, className);
    buttons.push(button);
    return button;
  };

  if (isOwnUser) addConfirmation("Hang up that device", () => confirmRemoval(room, member, true));
  if (!room.canModerate(userId)) return buttons;
  if (room.hasStage) {
    const isSilenced = stageRole === "silenced";
    if (stageRole === "floor") addRequest("Take the floor", ({ stage }) => stage.takeFloor(target, callOptions));
    else if (!member.maySend)
      addRequest("Give the floor", ({ stage }) => stage.giveFloor({ ...target, keepsOthers: true }, callOptions));
    addRequest(isSilenced ? "Lift the silence" : "Silence", ({ stage }) =>
      stage.setSilenced({ ...target, isSilenced: !isSilenced }, callOptions),
    );
  }
  if (member.kind !== MemberKind.GUEST) {
    const isModerator = room.isModerator(userId);
    const label = isModerator ? "Remove as moderator" : "Make moderator";
    addConfirmation(label, () => confirmLevel(room, { userId, name }, isModerator ? 0 : moderatorLevel), "");
    if (isModerator && room.hasSettings && room.isOwner())
      addConfirmation("Transfer the room", () => confirmTransfer(room, member), "");
  }
  addConfirmation("Remove from call", () => confirmRemoval(room, member, false));
  // A kicked guest can never knock again, and no moderator can undo that.
  if (member.kind !== MemberKind.GUEST) addConfirmation("Remove from room", () => confirmKick(room, member));
  addConfirmation("Ban", () => confirmBan(room, { userId, name })).id = "ban-user";
  return buttons;
}

function confirmRemoval(room: Room, member: Member, isOwnUser: boolean): void {
  const request = { roomId: room.roomId, userId: member.userId, deviceId: member.deviceId };
  confirmAction({
    question: isOwnUser ? "Hang up your other device?" : `Remove ${getDisplayName(member)} from the call?`,
    consequence: `This device of ${member.userId} leaves the call, and can ${member.kind === MemberKind.GUEST ? "ask to " : ""}join again. ${lockoutText}`,
    buttonLabel: isOwnUser ? "Hang up that device" : "Remove",
    action: () =>
      isOwnUser
        ? room.services.rooms.removeFromCall(request, callOptions)
        : room.moderate(({ rooms }) => rooms.removeFromCall(request, callOptions), member.userId),
  });
}

/** Sends a kick or a ban, and ends a moderator's level, which would otherwise apply again at that user's return. */
export async function removeUser(room: Room, userId: string, request: Parameters<Room["moderate"]>[0]): Promise<void> {
  const demotion = { roomId: room.roomId, userId, level: 0n };
  const isModerator = room.isModerator(userId);
  try {
    await room.moderate(request, userId);
  } catch (error) {
    if (isModerator && findUnsavedReceipt(error))
      await room.moderate(({ rooms }) => rooms.setPowerLevel(demotion, callOptions), userId);
    throw error;
  }
  if (isModerator) await room.moderate(({ rooms }) => rooms.setPowerLevel(demotion, callOptions), userId);
}

function confirmKick(room: Room, member: Member): void {
  const [{ roomId }, { userId }] = [room, member];
  confirmAction({
    question: `Remove ${getDisplayName(member)} from the room?`,
    consequence: `Every device of ${userId} leaves the call, and cannot return to a locked room by itself. ${lockoutText}`,
    buttonLabel: "Remove",
    hasReason: true,
    action: (reason) =>
      removeUser(room, userId, ({ rooms }) => rooms.kickUser({ roomId, userId, reason }, callOptions)),
  });
}

/** `onSettled` runs when the request has succeeded or failed. */
export function confirmBan(room: Room, { userId, name }: DepartedUser, onSettled?: () => void): void {
  const { roomId } = room;
  const isGuest = userId.startsWith("@=guest-");
  const effect = isGuest
    ? "This guest leaves the call, until you lift the ban under Moderate. Another browser can use the link as a new guest."
    : `Every device of ${userId} leaves the call, and cannot return until you lift the ban under Moderate.`;
  confirmAction({
    question: `Ban ${name}?`,
    consequence: `${effect} ${lockoutText}`,
    buttonLabel: "Ban",
    hasReason: true,
    action: (reason) =>
      removeUser(room, userId, ({ rooms }) => rooms.banUser({ roomId, userId, reason }, callOptions))
        .then(() => isGuest && room.bannedGuests.set(userId, name))
        .finally(onSettled),
  });
}

export function confirmLevel(room: Room, { userId, name }: DepartedUser, level: number): void {
  const request = { roomId: room.roomId, userId, level: BigInt(level) };
  const powers = "admit guests, give the floor, ban members, change the settings and export the attendance";
  confirmAction({
    question: level > 0 ? `Make ${name} a moderator?` : `Remove ${name} as a moderator?`,
    consequence:
      level > 0 ? `${userId} can then ${powers}.` : `${userId} stays in the call. Their guest links stop working.`,
    buttonLabel: level > 0 ? "Make moderator" : "Remove as moderator",
    action: () => room.moderate(({ rooms }) => rooms.setPowerLevel(request, callOptions), userId),
  });
}

function confirmTransfer(room: Room, member: Member): void {
  const [{ roomId }, { userId }] = [room, member];
  confirmAction({
    question: `Transfer the room to ${getDisplayName(member)}?`,
    consequence: `${userId} then outranks you, and can demote or ban you. Only they can transfer the room back.`,
    buttonLabel: "Transfer",
    action: () => room.moderate(({ rooms }) => rooms.transferRoom({ roomId, userId }, callOptions)),
  });
}
