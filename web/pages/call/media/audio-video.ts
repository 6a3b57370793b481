import type { MembershipId } from "@rollcall/client";

export type Source = "microphone" | "camera";

/** What this page plays of one member. */
export interface Playback {
  /** Decrypted sound has just been played. */
  readonly isAudible: boolean;
  readonly video?: HTMLVideoElement | undefined;
}

/** The sound and pictures of one call, through the forwarder or through an SFU. */
export interface AudioVideo {
  readonly sources: readonly Source[];
  /** Why nothing can be played, or "". */
  readonly failure: string;
  /** The browser plays nothing until a click has called `resumePlayback`. */
  readonly isPlaybackBlocked: boolean;
  resumePlayback(): void;
  isCapturing(source: Source): boolean;
  /** A later call overrides one that is still waiting for the user's permission. */
  setCapturing(source: Source, isEnabled: boolean): Promise<void>;
  listPlaybacks(): Map<MembershipId, Playback>;
  close(): void;
}
