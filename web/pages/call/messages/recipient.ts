// The select box that says who gets the next message.

import type { Member } from "@rollcall/client";
import { getElement } from "../../dom.js";
import { getDisplayName } from "../members/names.js";

export type Recipient = "everyone" | "moderators" | Member;

const select = getElement("recipient", HTMLSelectElement);
/** The user's own selection. A reply and the lack of the floor override it, but do not replace it. */
let selectedValue = "everyone";
/** The member of the third option. */
let addressee: Member | undefined;
let isReplying = false;

select.addEventListener("change", () => ([selectedValue, isReplying] = [select.value, false]));

export function getRecipient(): Recipient {
  if (select.value === addressee?.id) return addressee;
  return select.value === "everyone" ? "everyone" : "moderators";
}

export function getRecipientLabel(): string {
  return select.selectedOptions[0]?.text ?? "";
}

/** A reply addresses only the next message to `member`. */
export function setAddressee(member: Member, isReply: boolean): void {
  // A private conversation stays private.
  if (!isReply || selectedValue === addressee?.id) selectedValue = member.id;
  [addressee, isReplying] = [member, isReply];
  select.options[2] = new Option(`To ${getDisplayName(member)} (${member.userId})`, member.id, false, true);
}

export function endReply(): void {
  if (isReplying) [select.value, isReplying] = [selectedValue, false];
}

/** Call it only while the message box is empty, so that no text gets another recipient than it was typed for. */
export function resetRecipient(canBroadcast: boolean): void {
  const value = selectedValue === "everyone" && !canBroadcast ? "moderators" : selectedValue;
  if (!isReplying && select.value !== value) select.value = value;
}
