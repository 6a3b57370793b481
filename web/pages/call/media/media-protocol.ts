// The messages between the call page and its media worker.

export interface SendRequest {
  readonly type: "send";
  /** Counts from 1. */
  readonly frameNumber: number;
  readonly message: Uint8Array<ArrayBuffer>;
  /** On the clock of `Date.now()`. */
  readonly createdAtMs: number;
}

export type PageMessage =
  | { readonly type: "connect"; readonly url: string }
  | { readonly type: "pause-redials"; readonly isPaused: boolean }
  | SendRequest
  /** The page has handled a batch, and can take another. */
  | { readonly type: "acknowledge" };

export type WorkerMessage =
  | { readonly type: "status"; readonly isOpen: boolean }
  /** Answers each SendRequest. Without a confirmation, the forwarder may or may not have the frame. */
  | { readonly type: "result"; readonly frameNumber: number; readonly isConfirmed: boolean }
  /** `data` is the forwarder's messages, concatenated, and `sizes` their sizes. */
  | { readonly type: "batch"; readonly data: Uint8Array<ArrayBuffer>; readonly sizes: number[] };
