// What the transform needs to know of a frame format.

import type { Bytes } from "../bytes.js";
import { type ExportedKey, FrameDecryptor, FrameEncryptor, parseFrameHeader } from "../exported-key.js";
import type { ExportedSenderKey } from "../exported-key.js";
import { getGeneration, getTrack } from "../keyring/media-key.js";
import { decodeHeader } from "../sframe.js";
import type { GenerationHistory } from "./call-windows.js";
import { type FrameLayout, sframeLayouts } from "./codecs.js";

const maxSframeHeaderSize = 17;

export type Encryptor = Pick<FrameEncryptor, "updateKey"> & { encrypt(payload: Bytes, header: Bytes): Promise<Bytes> };
export type Decryptor = Pick<FrameDecryptor, "updateValidity"> & {
  decrypt(ciphertext: Bytes, header: Bytes): Promise<Bytes>;
};

export interface FrameFormat {
  /** By MIME type. */
  readonly layouts: ReadonlyMap<string, FrameLayout>;
  createEncryptor(key: ExportedSenderKey): Encryptor;
  /** The result rejects each frame that `history` has seen. */
  createDecryptor(key: ExportedKey, history: GenerationHistory): Decryptor;
  /** `decryptors` is by generation. */
  findDecryptor(ciphertext: Bytes, decryptors: ReadonlyMap<number, Decryptor>): Decryptor | undefined;
  /** Returns the start of an SFrame, for which `Call.decrypt` requests the key of `ciphertext`. */
  createKeyRequest(ciphertext: Bytes): Bytes;
  /** Only for a format that `Call.decrypt` accepts too. See the message "trackClaim". */
  getTrack?(ciphertext: Bytes): number;
}

export const sframeFormat: FrameFormat = {
  layouts: sframeLayouts,
  createEncryptor: (key) => new FrameEncryptor(key),
  createDecryptor: (key, { windows }) => new FrameDecryptor(key, windows),
  findDecryptor: (ciphertext, decryptors) => decryptors.get(getGeneration(parseFrameHeader(ciphertext).keyIndex)),
  createKeyRequest: (ciphertext) => ciphertext.slice(0, maxSframeHeaderSize),
  getTrack: (ciphertext) => getTrack(decodeHeader(ciphertext).counter),
};
