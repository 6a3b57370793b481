// Carries a call across a reload of its tab. Unloading hangs up, because a page cannot know that it will return.

import type { Bytes } from "@rollcall/client";
import type { CallLink } from "./call-link.js";
import type { CallStatus } from "./status.js";

const storageKey = `call ${location.pathname}`;
/** A tab that is restored later must not put its user into a call unasked. */
const maxReloadDurationMs = 10_000;

interface SavedCall {
  readonly roomId: string;
  readonly token: string;
  readonly unloadedAtMs: number;
  readonly previousPublicKey: number[] | undefined;
  readonly isMuted: boolean;
  readonly endStatus: CallStatus | undefined;
}

export interface InterruptedCall {
  readonly isMuted: boolean;
  /** Set if the page rejoins. It names the membership, whose removal the page may have missed, to the server. */
  readonly previousPublicKey: Bytes | undefined;
  /** Set if the call ended between the start of the navigation and the unload. */
  readonly endStatus: CallStatus | undefined;
}

export function saveInterruptedCall(
  { roomId, token }: CallLink,
  rejoinKey: Bytes | undefined,
  isMuted: boolean,
  endStatus?: CallStatus,
): void {
  const previousPublicKey = rejoinKey && [...rejoinKey];
  const saved: SavedCall = { roomId, token, unloadedAtMs: Date.now(), previousPublicKey, isMuted, endStatus };
  sessionStorage.setItem(storageKey, JSON.stringify(saved));
}

/** Returns the call that this tab left by unloading, if it had the same link. */
export function takeInterruptedCall({ roomId, token }: CallLink): InterruptedCall | undefined {
  const saved = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") as SavedCall | null;
  sessionStorage.removeItem(storageKey);
  if (saved?.roomId !== roomId || saved.token !== token) return undefined;
  const isRecent = Math.abs(Date.now() - saved.unloadedAtMs) < maxReloadDurationMs;
  const previousPublicKey = isRecent && saved.previousPublicKey ? Uint8Array.from(saved.previousPublicKey) : undefined;
  return { isMuted: saved.isMuted, previousPublicKey, endStatus: saved.endStatus };
}
