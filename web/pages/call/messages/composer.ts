// The message box. A message to everyone is a media frame, and any other is sealed for its recipients.

import type { Call, Member, MessageResult } from "@rollcall/client";
import { convertToError } from "../../../src/errors.js";
import { getElement, setVisible } from "../../dom.js";
import type { PageContext } from "../context.js";
import { findDevice } from "../members/find-device.js";
import { isOver } from "../status.js";
import { selectPanel } from "../ui/panels.js";
import {
  endReply,
  getRecipient,
  getRecipientLabel,
  type Recipient,
  resetRecipient,
  setAddressee,
} from "./recipient.js";

const maxSealedSize = 1_024;

const input = getElement("message", HTMLInputElement);

const failureTexts: Record<Exclude<MessageResult["status"], "delivered">, string> = {
  unconfirmed: "Not confirmed: it may not have arrived.",
  absent: "Not delivered: that device has left the call.",
  unsupported: "Not delivered: that device cannot receive private messages.",
  rejected: "Not delivered: that device does not have the identity that you pinned.",
};

export function isDraftPrivate(): boolean {
  return getRecipient() !== "everyone";
}

/** Addresses the next messages to one device, or only the next one if `isReply`. */
export function selectRecipient(member: Member, isReply = false): void {
  setAddressee(member, isReply);
  selectPanel("conversation");
  input.focus();
}

/** Sends the text of the message box. `sendFrame` sends a text to everyone, and returns whether it did. */
export async function submitMessage(
  call: Call,
  { messages }: PageContext,
  sendFrame: (text: string) => Promise<boolean>,
): Promise<void> {
  const [text, recipient] = [input.value.trim(), getRecipient()];
  if (!text) return;
  const data = new TextEncoder().encode(text);
  if (recipient !== "everyone" && data.length > maxSealedSize) {
    messages.addOwn({ text: "Not sent: a private message has at most 1,024 bytes. Shorten it.", isError: true });
    return;
  }
  input.value = "";
  if (recipient === "everyone") {
    if (!(await sendFrame(text))) input.value ||= text;
    return;
  }
  const delivery = sendSealed(call, data, recipient).then(
    describeFailure,
    (error: unknown) => `Not sent: ${convertToError(error).message}.`,
  );
  messages.addOwn({ text, delivery, audience: getRecipientLabel() });
  endReply();
}

async function sendSealed(call: Call, data: Uint8Array, to: Exclude<Recipient, "everyone">): Promise<MessageResult[]> {
  return call.sendMessage(data, { to: to === "moderators" ? to : [((await findDevice(call, to)) ?? to).id] });
}

/** Returns "" if any recipient has the message. */
function describeFailure(results: MessageResult[]): string {
  const failures = results.map(({ status }) => (status === "delivered" ? "" : failureTexts[status]));
  return failures.includes("") ? "" : (failures[0] ?? "Not delivered: no other moderator is in the call.");
}

export function renderComposer(call: Call, { media, isMutedByUser }: PageContext): void {
  const { phase } = call.getState();
  const canBroadcast = call.getStage().maySend && media.state !== "absent";
  if (phase === "joined" && input.value === "") resetRecipient(canBroadcast);
  setVisible("recipient", call.getRoom() !== undefined);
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
