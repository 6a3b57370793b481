// Turns a guest link into a token. The browser keeps it, so that a reload or a second visit is the same guest.

import { redeemGuestLink } from "@rollcall/client";
import { getElement, setText, setVisible } from "../../dom.js";
import { getServerUrl } from "../../link.js";
import { describeDenial, describeLinkFailure, describeRedemptionFailure } from "../failures.js";
import { callOptions, showRoomName } from "../room.js";
import { NoticeError, showNotice } from "../ui/notice.js";
import type { CallLink } from "./call-link.js";

export interface Guest {
  readonly token: string;
  readonly name: string;
  readonly roomName: string;
  readonly expiresAtMs: number;
  readonly joinedAtMs?: number;
}

const keyPrefix = `guest ${location.pathname} `;

/** The duration of an admission and of a guest's ban. */
const maxMeetingDurationMs = 12 * 3_600_000;

const readGuest = (key: string) => (JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined) as Guest | undefined;

/** A token cannot be renewed, so one that could expire in the next meeting is kept only for the present one. */
function isUsable({ expiresAtMs, joinedAtMs = 0 }: Guest): boolean {
  const isAttending = Date.now() - joinedAtMs < maxMeetingDurationMs;
  return expiresAtMs - Date.now() > (isAttending ? 0 : maxMeetingDurationMs);
}

/** Returns the guest that this browser has for `link`, and forgets all unusable ones. */
export function loadGuest({ guestSecret }: CallLink): Guest | undefined {
  for (const key of Object.keys(localStorage)) {
    const stored = key.startsWith(keyPrefix) ? readGuest(key) : undefined;
    if (stored && !isUsable(stored)) localStorage.removeItem(key);
  }
  const guest = readGuest(keyPrefix + guestSecret);
  if (guest) showRoomName(guest.roomName);
  return guest;
}

export function recordGuestJoin({ guestSecret }: CallLink): void {
  const guest = readGuest(keyPrefix + guestSecret);
  if (guest) localStorage.setItem(keyPrefix + guestSecret, JSON.stringify({ ...guest, joinedAtMs: Date.now() }));
}

export function forgetGuest({ guestSecret }: CallLink): void {
  localStorage.removeItem(keyPrefix + guestSecret);
}

/** Asks for a name until the link is redeemed. It throws a NoticeError if the server refuses the link. */
export async function registerGuest({ roomId, guestSecret }: CallLink): Promise<Guest> {
  const [form, input] = [getElement("join-form", HTMLFormElement), getElement("display-name", HTMLInputElement)];
  setText("join-explanation", "You join as a guest. Members see your name, and the attendance list records it.");
  setVisible(form.id, true);
  Object.assign(input, { required: true, value: localStorage.getItem("name") ?? "" }).focus();
  for (;;) {
    await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
    const [name, signal] = [input.value.trim(), AbortSignal.timeout(callOptions.timeoutMs)];
    showNotice("neutral", { text: "Checking your link…" });
    try {
      const redeemed = await redeemGuestLink({ serverUrl: getServerUrl(), roomId, secret: guestSecret, name, signal });
      const guest = {
        token: redeemed.token,
        name,
        roomName: redeemed.roomName,
        expiresAtMs: redeemed.expiresAt.getTime(),
      };
      localStorage.setItem(keyPrefix + guestSecret, JSON.stringify(guest));
      showRoomName(guest.roomName);
      return guest;
    } catch (error) {
      const refusal = describeDenial(error) ?? describeLinkFailure(error);
      if (refusal && name) throw new NoticeError({ ...refusal, canRejoin: false });
      showNotice("error", name ? describeRedemptionFailure(error) : { text: "Enter your name." });
    }
  }
}
