// The dialog for one member: its identity, and what this page's user can do to it.

import type { Call, Member } from "@rollcall/client";
import { encodeHex } from "../../../src/bytes.js";
import { getElement, setText, setVisible } from "../../dom.js";
import type { PageContext } from "../context.js";
import { selectRecipient } from "../messages/composer.js";
import { createMemberButtons } from "../moderation/member-actions.js";
import { callOptions } from "../room.js";
import { Dialog } from "../ui/dialog.js";
import { describeNameSource, getDisplayName } from "./names.js";

const dialog = new Dialog("member");
let selectedMember: Member | undefined;

export function showMemberDialog(context: PageContext, call: Call, member: Member): void {
  const { client, room } = context;
  selectedMember = member;
  setText("member-name", getDisplayName(member));
  setText("member-user", member.userId);
  setText("member-name-source", describeNameSource(member));
  setText("member-device", member.deviceId);
  const isOtherMember = call.getState().phase !== "ended" && member.id !== call.getMembershipId();
  const buttons = isOtherMember ? createMemberButtons(room, dialog, member, member.userId === client.getUserId()) : [];
  getElement("member-actions", HTMLElement).replaceChildren(...buttons);
  setVisible("message-member", isOtherMember && call.getRoom() !== undefined);
  getElement("message-member", HTMLButtonElement).onclick = () => {
    dialog.close();
    selectRecipient(member);
  };
  dialog.open();
  void showIdentity(context, call, member);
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
