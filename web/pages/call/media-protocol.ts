// The messages between the call page and its media worker.

export type PageMessage =
  | { readonly type: "connect"; readonly url: string }
  /** `createdAtMs` is on the clock of `Date.now()`. */
  | { readonly type: "send"; readonly message: Uint8Array<ArrayBuffer>; readonly createdAtMs: number }
  /** The page has handled a batch, and can take another. */
  | { readonly type: "acknowledge" };

export type WorkerMessage =
  | { readonly type: "status"; readonly isOpen: boolean }
  /** `data` is the forwarder's messages, concatenated, and `sizes` their sizes. */
  | { readonly type: "batch"; readonly data: Uint8Array<ArrayBuffer>; readonly sizes: number[] };
