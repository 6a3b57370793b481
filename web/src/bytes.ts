/** Bytes in memory that is not shared, which is what WebCrypto accepts. */
export type Bytes = Uint8Array<ArrayBuffer>;

export const emptyBytes: Bytes = new Uint8Array();

const hexDigits = Array.from({ length: 256 }, (_, value) => value.toString(16).padStart(2, "0"));
const textEncoder = new TextEncoder();

export function encodeText(text: string): Bytes {
  return textEncoder.encode(text);
}

export function encodeHex(bytes: Uint8Array): string {
  let text = "";
  for (const value of bytes) text += hexDigits[value] ?? "";
  return text;
}

export function decodeHex(text: string): Bytes {
  if (!/^([0-9a-f]{2})*$/i.test(text)) {
    throw new TypeError(`expected an even number of hexadecimal digits, got ${JSON.stringify(text.slice(0, 80))}`);
  }
  const bytes = new Uint8Array(text.length / 2);
  for (let index = 0; index < bytes.length; index++) {
    bytes[index] = parseInt(text.slice(2 * index, 2 * index + 2), 16);
  }
  return bytes;
}

/** Returns the low `size` bytes of `value`, big-endian. */
export function encodeInteger(value: bigint | number, size: number): Bytes {
  const bytes = new Uint8Array(size);
  for (let index = size - 1, rest = BigInt(value); index >= 0 && rest > 0n; index--, rest >>= 8n) {
    bytes[index] = Number(rest & 0xffn);
  }
  return bytes;
}

/** Reads all of `bytes` as a big-endian integer. */
export function decodeInteger(bytes: Uint8Array): bigint {
  return bytes.reduce((value, byte) => (value << 8n) | BigInt(byte), 0n);
}

/** Returns a copy of the parts in one new array. */
export function concatBytes(...parts: Uint8Array[]): Bytes {
  const result = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    result.set(part, offset);
    offset += part.length;
  }
  return result;
}

/** Prefixes `bytes` with their 2-byte length. */
export function encodeField(bytes: Uint8Array): Bytes {
  return concatBytes(encodeInteger(bytes.length, 2), bytes);
}

export function areBytesEqual(left: Uint8Array, right: Uint8Array): boolean {
  return left.length === right.length && left.every((value, index) => value === right[index]);
}
