// H.264 access units in the byte stream format (ITU-T H.264, annex B).

import { type Bytes, concatBytes } from "../bytes.js";
import { FrameError } from "../errors.js";

const startCode = Uint8Array.of(0, 0, 0, 1);
const [sliceType, idrSliceType, delimiterType] = [1, 5, 9];
const escapeByte = 3;
/** Ends a payload, because trailing zeros would count as part of a start code. */
const stopByte = 0x80;

/** The header ends after the first slice's parameter set ID. It has no delimiter, because RTP may drop those. */
export function splitAccessUnit(data: Bytes): { header: Bytes; payload: Bytes } {
  return splitAtSlice(data, (start) => Math.ceil(skipSliceHeader(data, start + 1) / 8), { keepsDelimiters: false });
}

/**
 * The header is the NAL units before the first slice, and that slice up to the offset `findEnd(start)`. RTP does not
 * preserve the size of start codes, so the header has 4-byte codes.
 */
export function splitAtSlice(
  data: Bytes,
  findEnd: (start: number) => number,
  { keepsDelimiters }: { keepsDelimiters: boolean },
): { header: Bytes; payload: Bytes } {
  const parts: Uint8Array[] = [];
  for (let start = findUnit(data, 0); start < data.length;) {
    const type = (data[start] ?? 0) & 0x1f;
    if (type === sliceType || type === idrSliceType) {
      const end = findEnd(start);
      return { header: concatBytes(...parts, startCode, data.subarray(start, end)), payload: data.subarray(end) };
    }
    const nextStart = findUnit(data, start);
    let end = nextStart - 1;
    while (data[end - 1] === 0) end--;
    if (keepsDelimiters || type !== delimiterType) parts.push(startCode, data.subarray(start, end));
    start = nextStart;
  }
  throw new FrameError("malformed");
}

/** Returns the offset after the first start code from `offset` on, or the size of `data`. */
function findUnit(data: Bytes, offset: number): number {
  for (let index = data.indexOf(1, offset + 2); index >= 0; index = data.indexOf(1, index + 1)) {
    if (data[index - 1] === 0 && data[index - 2] === 0) return index + 1;
  }
  return data.length;
}

/** Returns the bit offset after three Exp-Golomb codes: first_mb_in_slice, slice_type and pic_parameter_set_id. */
function skipSliceHeader(data: Bytes, offset: number): number {
  const isBitSet = (index: number) => ((data[index >> 3] ?? 0xff) << (index & 7)) & 0x80;
  let bitIndex = 8 * offset;
  for (let codeIndex = 0; codeIndex < 3; codeIndex++) {
    let zeroCount = 0;
    while (!isBitSet(bitIndex + zeroCount)) zeroCount++;
    bitIndex += 2 * zeroCount + 1;
  }
  if (bitIndex > 8 * data.length) throw new FrameError("malformed");
  return bitIndex;
}

/**
 * Returns false if `header` ends with the first two bytes of an IDR slice, and that slice has another parameter set ID
 * when `ciphertext` follows instead of `payload`.
 */
export function isSliceHeaderKept(header: Bytes, payload: Bytes, ciphertext: Bytes): boolean {
  const hasStartCode = startCode.every((byte, index) => header.at(index - startCode.length - 2) === byte);
  if (!hasStartCode || ((header.at(-2) ?? 0) & 0x1f) !== idrSliceType) return true;
  const payloadBitCount = skipSliceHeader(concatBytes(header.subarray(-1), payload.subarray(0, 16)), 0) - 8;
  for (let index = 0; index < payloadBitCount; index++) {
    if ((((payload[index >> 3] ?? 0) ^ (ciphertext[index >> 3] ?? 0)) << (index & 7)) & 0x80) return false;
  }
  return true;
}

export function escapePayload(payload: Bytes): Bytes {
  return concatBytes(escapeBytes(payload), Uint8Array.of(stopByte));
}

export function unescapePayload(escaped: Bytes): Bytes {
  if (escaped.at(-1) !== stopByte) throw new FrameError("malformed");
  return unescapeBytes(escaped.subarray(0, -1));
}

/** Inserts emulation prevention bytes (7.4.1), so that `payload` contains no start code. */
export function escapeBytes(payload: Bytes): Bytes {
  const output = new Uint8Array(Math.ceil(1.5 * payload.length));
  let [size, zeroCount] = [0, 0];
  for (const value of payload) {
    if (zeroCount === 2 && value <= escapeByte) {
      output[size++] = escapeByte;
      zeroCount = 0;
    }
    output[size++] = value;
    zeroCount = value === 0 ? zeroCount + 1 : 0;
  }
  return output.subarray(0, size);
}

export function unescapeBytes(escaped: Bytes): Bytes {
  const output = new Uint8Array(escaped.length);
  let [size, zeroCount] = [0, 0];
  for (const value of escaped) {
    if (zeroCount !== 2 || value !== escapeByte) output[size++] = value;
    zeroCount = value === 0 ? zeroCount + 1 : 0;
  }
  return output.subarray(0, size);
}
