// The two encodings of `ServerFrame.keys`. See "Key records" in proto/README.md.

import type { Bytes } from "../bytes.js";
import type { KeyIndex } from "./media-key.js";

export const ciphertextSize = 48;
const bucketCiphertextSize = 28;
/** The size of a record in a frame without `hasShortRecords`. */
export const keyRecordSize = 4 + 8 + ciphertextSize;
const maxGeneration = 2 ** 48 - 1;
const kinds = ["plain", "enrolment", "bucket"] as const;

/** What a ciphertext contains, and under which key. */
export type RecordKind = (typeof kinds)[number];

export interface KeyRecord {
  /** Names the sender. */
  readonly handle: number;
  readonly kind: RecordKind;
  readonly index: KeyIndex;
  /** A copy, so that a worker is not sent the whole frame with it. */
  readonly ciphertext: Bytes;
}

/** Decodes the whole records in the `keys` of a frame without `hasShortRecords`. */
export function decodeLongRecords(keys: Uint8Array): KeyRecord[] {
  const view = new DataView(keys.buffer, keys.byteOffset, keys.length);
  return Array.from({ length: Math.floor(keys.length / keyRecordSize) }, (_, position) => {
    const offset = position * keyRecordSize;
    const ciphertext = new Uint8Array(keys.subarray(offset + 12, offset + keyRecordSize));
    return { handle: view.getUint32(offset), kind: "plain", index: view.getBigUint64(offset + 4), ciphertext };
  });
}

/** Throws if a record is malformed. */
export function decodeShortRecords(keys: Uint8Array): KeyRecord[] {
  const records: KeyRecord[] = [];
  let offset = 0;
  const refuseRecord = (): never => {
    throw new Error(`key record ${records.length} is malformed at byte ${offset} of ${keys.length}`);
  };
  const readVarint = (maxValue: number): number => {
    for (let value = 0, scale = 1; scale < 2 ** 70; scale *= 128) {
      const byte = keys[offset++] ?? refuseRecord();
      value += (byte % 128) * scale;
      if (value > maxValue) break;
      if (byte < 128) return value;
    }
    return refuseRecord();
  };
  while (offset < keys.length) {
    const handle = readVarint(2 ** 32 - 1);
    const tag = readVarint(4 * maxGeneration + 3);
    const kind = kinds[tag % 4] ?? refuseRecord();
    const index = (BigInt(Math.floor(tag / 4)) << 16n) + BigInt(kind === "plain" ? readVarint(0xffff) : 0);
    const end = offset + (kind === "bucket" ? bucketCiphertextSize : ciphertextSize);
    if (end > keys.length) refuseRecord();
    records.push({ handle, kind, index, ciphertext: new Uint8Array(keys.subarray(offset, end)) });
    offset = end;
  }
  return records;
}

export function decodeKeyRecords(frame: { keys: Uint8Array; hasShortRecords: boolean }): KeyRecord[] {
  return frame.hasShortRecords ? decodeShortRecords(frame.keys) : decodeLongRecords(frame.keys);
}
