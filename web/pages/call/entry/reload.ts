// Carries a call across a reload of its tab. Unloading hangs up, because a page cannot know that it will return.

import type { Bytes } from "@rollcall/client";
import type { CallLink } from "./call-link.js";
import type { CallStatus } from "../status.js";

const storageKey = `call ${location.pathname}`;
/** A tab that is restored later must not put its user into a call unasked. */
const maxReloadDurationMs = 10_000;

interface SavedCall {
  readonly roomId: string;
  readonly token: string;
  readonly unloadedAtMs: number;
  readonly previousPublicKey: number[] | undefined;
  readonly rejoinContext: number[] | undefined;
  readonly isMuted: boolean;
  readonly endStatus: CallStatus | undefined;
}

/** Names the membership, whose removal the page may have missed, to the server. */
export interface RejoinState {
  readonly previousPublicKey: Bytes;
  readonly rejoinContext: Uint8Array;
}

export interface InterruptedCall {
  readonly isMuted: boolean;
  /** The page was waiting for an admission or for the call to open, and resumes that. */
  readonly resumesWait: boolean;
  /** Set if the page rejoins. */
  readonly rejoinState: RejoinState | undefined;
  /** Set if the call ended between the start of the navigation and the unload. */
  readonly endStatus: CallStatus | undefined;
}

export function saveInterruptedCall(
  { roomId, token }: CallLink,
  rejoinState: RejoinState | undefined,
  isMuted: boolean,
  endStatus?: CallStatus,
): void {
  const previousPublicKey = rejoinState && [...rejoinState.previousPublicKey];
  const rejoinContext = rejoinState && [...rejoinState.rejoinContext];
  const saved: SavedCall = {
    roomId,
    token,
    unloadedAtMs: Date.now(),
    previousPublicKey,
    rejoinContext,
    isMuted,
    endStatus,
  };
  sessionStorage.setItem(storageKey, JSON.stringify(saved));
}

/** Returns the call that this tab left by unloading, if it had the same link. */
export function takeInterruptedCall({ roomId, token }: CallLink): InterruptedCall | undefined {
  const saved = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") as SavedCall | null;
  sessionStorage.removeItem(storageKey);
  if (saved?.roomId !== roomId || saved.token !== token) return undefined;
  const isRecent = Math.abs(Date.now() - saved.unloadedAtMs) < maxReloadDurationMs;
  const rejoinState = saved.previousPublicKey && {
    previousPublicKey: Uint8Array.from(saved.previousPublicKey),
    rejoinContext: Uint8Array.from(saved.rejoinContext ?? []),
  };
  const { isMuted, endStatus } = saved;
  const wasWaiting = endStatus?.notice?.canStopWaiting === true;
  return {
    isMuted,
    resumesWait: isRecent && wasWaiting,
    rejoinState: isRecent ? rejoinState : undefined,
    endStatus: wasWaiting ? undefined : endStatus,
  };
}
