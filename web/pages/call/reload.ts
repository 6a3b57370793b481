// Carries a call across a reload of its tab. Unloading hangs up, because a page cannot know that it will return.

import type { CallLink } from "./call-link.js";

const storageKey = `call ${location.pathname}`;
/** A tab that is restored later must not put its user into a call unasked. */
const maxReloadDurationMs = 10_000;

interface SavedCall {
  readonly roomId: string;
  readonly token: string;
  readonly unloadedAtMs: number;
  readonly wasConnected: boolean;
  readonly isMuted: boolean;
}

export interface InterruptedCall {
  readonly isMuted: boolean;
  /** False if the page was disconnected, and so may have missed a moderator's removal. */
  readonly shouldRejoin: boolean;
}

export function saveInterruptedCall({ roomId, token }: CallLink, wasConnected: boolean, isMuted: boolean): void {
  const saved: SavedCall = { roomId, token, unloadedAtMs: Date.now(), wasConnected, isMuted };
  sessionStorage.setItem(storageKey, JSON.stringify(saved));
}

/** Returns the call that this tab left by unloading, if it had the same link. */
export function takeInterruptedCall({ roomId, token }: CallLink): InterruptedCall | undefined {
  const saved = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") as SavedCall | null;
  sessionStorage.removeItem(storageKey);
  if (saved?.roomId !== roomId || saved.token !== token) return undefined;
  const isRecent = Math.abs(Date.now() - saved.unloadedAtMs) < maxReloadDurationMs;
  return { isMuted: saved.isMuted, shouldRejoin: saved.wasConnected && isRecent };
}
