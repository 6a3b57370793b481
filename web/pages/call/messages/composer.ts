// The message box. A message to everyone is a media frame, and any other is sealed for its recipients.

import type { Call, Member, MessageResult } from "@rollcall/client";
import { convertToError } from "../../../src/errors.js";
import { getElement, setVisible } from "../../dom.js";
import type { PageContext } from "../context.js";
import { getDisplayName } from "../members/names.js";
import { isOver } from "../status.js";
import { selectPanel } from "../ui/panels.js";

const maxSealedSize = 1_024;
const [everyone, moderators] = ["everyone", "moderators"] as const;

const input = getElement("message", HTMLInputElement);
const recipientSelect = getElement("recipient", HTMLSelectElement);

const failureTexts: Record<Exclude<MessageResult["status"], "delivered">, string> = {
  unconfirmed: "Not confirmed: it may not have arrived.",
  absent: "Not delivered: that device has left the call.",
  unsupported: "Not delivered: that device cannot receive private messages.",
  rejected: "Not delivered: that device does not have the identity that you pinned.",
};

export function isDraftPrivate(): boolean {
  return recipientSelect.value !== everyone;
}

/** Addresses the next messages to one device. */
export function selectRecipient(member: Member): void {
  recipientSelect.options[2] = new Option(`To ${getDisplayName(member)} (${member.userId})`, member.id, false, true);
  selectPanel("conversation");
  input.focus();
}

/** Sends the text of the message box. `sendFrame` sends a text to everyone, and returns whether it did. */
export async function submitMessage(
  call: Call,
  { messages }: PageContext,
  sendFrame: (text: string) => Promise<boolean>,
): Promise<void> {
  const [text, recipient] = [input.value.trim(), recipientSelect.value];
  if (!text) return;
  const data = new TextEncoder().encode(text);
  if (recipient !== everyone && data.length > maxSealedSize) {
    messages.addOwn({ text: "Not sent: a private message has at most 1,024 bytes. Shorten it.", isError: true });
    return;
  }
  input.value = "";
  if (recipient === everyone) {
    if (!(await sendFrame(text))) input.value ||= text;
    return;
  }
  const delivery = call
    .sendMessage(data, { to: recipient === moderators ? moderators : [recipient] })
    .then(describeFailure, (error: unknown) => `Not sent: ${convertToError(error).message}.`);
  messages.addOwn({ text, delivery, audience: recipientSelect.selectedOptions[0]?.text });
}

/** Returns "" if any recipient has the message. */
function describeFailure(results: MessageResult[]): string {
  const failures = results.map(({ status }) => (status === "delivered" ? "" : failureTexts[status]));
  return failures.includes("") ? "" : (failures[0] ?? "Not delivered: no other moderator is in the call.");
}

export function renderComposer(call: Call, { media, isMutedByUser }: PageContext): void {
  const { phase } = call.getState();
  const canBroadcast = call.getStage().maySend && media.state !== "absent";
  // Only the user widens the audience, so a private text never goes to everyone by accident.
  if (phase === "joined" && !canBroadcast && !isDraftPrivate() && input.value === "")
    recipientSelect.value = moderators;
  setVisible(recipientSelect.id, call.getRoom() !== undefined);
  const obstacle = !call.getStage().maySend
    ? "Writing to everyone needs the floor"
    : !canBroadcast
      ? "This call has no shared messages"
      : isMutedByUser && "Unmute to send messages";
  const isBlocked = !isDraftPrivate() && obstacle !== false;
  input.disabled = isOver({ phase });
  input.placeholder = isBlocked ? obstacle : isDraftPrivate() ? "Type a private message" : "Type a message";
  getElement("send", HTMLButtonElement).disabled = input.disabled || isBlocked;
}
