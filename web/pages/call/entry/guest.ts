// Turns a guest link into a token. The browser keeps it, so that a reload or a second visit is the same guest.

import { DenialCause, redeemGuestLink, ServerError } from "@rollcall/client";
import { getElement, setText, setVisible } from "../../dom.js";
import { getServerUrl } from "../../link.js";
import { describeDenial, describeLinkFailure, describeRedemptionFailure } from "../failures.js";
import { callOptions, showRoomName } from "../room.js";
import { measureServerClockOffset } from "../server-clock.js";
import { NoticeError, showNotice } from "../ui/notice.js";
import type { CallLink } from "./call-link.js";
import { nameInput, setName } from "./name-input.js";

export interface Guest {
  readonly token: string;
  readonly name: string;
  readonly roomName: string;
  /** On the device's clock, like `joinedAtMs`. */
  readonly expiresAtMs: number;
  readonly joinedAtMs?: number;
}

const keyPrefix = `guest ${location.pathname} `;

/** The duration of an admission and of a guest's ban. */
const maxMeetingDurationMs = 12 * 3_600_000;

const readGuest = (key: string) => (JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined) as Guest | undefined;

/** A token cannot be renewed, so one that could expire in the next meeting is replaced, unless the link gives no other. */
function isUsable({ expiresAtMs, joinedAtMs = 0 }: Guest): boolean {
  const isAttending = Date.now() - joinedAtMs < maxMeetingDurationMs;
  return expiresAtMs - Date.now() > (isAttending ? 0 : maxMeetingDurationMs);
}

/** Returns the guest that this browser has for `link`, unless it needs a new token. It forgets all expired ones. */
export function loadGuest({ guestSecret }: CallLink): Guest | undefined {
  for (const key of Object.keys(localStorage)) {
    const stored = key.startsWith(keyPrefix) ? readGuest(key) : undefined;
    if (stored && stored.expiresAtMs <= Date.now()) localStorage.removeItem(key);
  }
  const guest = readGuest(keyPrefix + guestSecret);
  if (guest) showRoomName(guest.roomName);
  return guest && isUsable(guest) ? guest : undefined;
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
  const form = getElement("join-form", HTMLFormElement);
  setText("join-explanation", "You join as a guest. Members see your name, and the attendance list records it.");
  setVisible(form.id, true);
  setName(localStorage.getItem("name") ?? "");
  Object.assign(nameInput, { required: true }).focus();
  for (;;) {
    await new Promise((resolve) => form.addEventListener("submit", resolve, { once: true }));
    const [name, signal] = [nameInput.value.trim(), AbortSignal.timeout(callOptions.timeoutMs)];
    showNotice("neutral", { text: "Checking your link…" });
    try {
      const serverClockOffsetMs = measureServerClockOffset();
      const redeemed = await redeemGuestLink({ serverUrl: getServerUrl(), roomId, secret: guestSecret, name, signal });
      const guest = {
        token: redeemed.token,
        name,
        roomName: redeemed.roomName,
        expiresAtMs: redeemed.expiresAt.getTime() - (await serverClockOffsetMs),
      };
      localStorage.setItem(keyPrefix + guestSecret, JSON.stringify(guest));
      showRoomName(guest.roomName);
      return guest;
    } catch (error) {
      const earlierGuest = readGuest(keyPrefix + guestSecret);
      if (earlierGuest && error instanceof ServerError && error.denial?.cause === DenialCause.LINK_USED_UP)
        return earlierGuest;
      const refusal = describeDenial(error) ?? describeLinkFailure(error);
      if (refusal && name) throw new NoticeError({ ...refusal, canRejoin: false });
      showNotice("error", name ? describeRedemptionFailure(error) : { text: "Enter your name." });
    }
  }
}
