// What the page and the transform worker say to each other, on one port for each RTP sender or receiver.

import type { Bytes } from "../bytes.js";
import type { ExportedKey, ExportedSenderKey } from "../exported-key.js";
import type { MembershipId } from "../identity.js";
import type { Codec } from "./codecs.js";

export interface TransformOptions {
  readonly direction: "encrypt" | "decrypt";
  /** Identifies the Call within the page. Transforms with the same `callId` share their replay windows. */
  readonly callId: number;
  readonly port: MessagePort;
  /** Whether sending is forbidden until the first "sending" message, which can arrive after a frame. */
  readonly isMuted?: boolean;
  readonly injectedTrailer?: Uint8Array | undefined;
}

/** The only message to the worker itself, and not to a port. It frees the replay windows of a call that has ended. */
export interface CallEndMessage {
  readonly callId: number;
}

export type PageMessage =
  /** Without a key, the device must not send. */
  | { readonly type: "senderKey"; readonly key: ExportedSenderKey | undefined }
  /** An outgoing frame passes only if sending is allowed from its arrival to its encryption. */
  | { readonly type: "sending"; readonly isAllowed: boolean }
  /** All the keys that may decrypt, which are of one sender. With `isForbidden`, it has no right to send. */
  | { readonly type: "receiverKeys"; readonly keys: readonly ExportedKey[]; readonly isForbidden?: boolean }
  /** Answers "codecRequest". It has no codec if the payload type has none that is supported. */
  | { readonly type: "codec"; readonly codec: Codec | undefined }
  /** Answers "trackClaim". */
  | { readonly type: "track"; readonly isGranted: boolean };

export type WorkerMessage =
  | { readonly type: "codecRequest"; readonly payloadType: number | undefined }
  /** Asks whether the worker, and not `Call.decrypt`, may pass on the frames of a sender's track. */
  | { readonly type: "trackClaim"; readonly sender: MembershipId; readonly track: number }
  /** From a sender's worker that cannot make its encoder produce a key frame. */
  | { readonly type: "keyFrameRequest" }
  /** `data` is the start of an SFrame. */
  | { readonly type: "missingKey"; readonly data: Bytes };
