/** Bytes in memory that is not shared, which is what WebCrypto accepts. */
export type Bytes = Uint8Array<ArrayBuffer>;

export const emptyBytes: Bytes = new Uint8Array();

const hexDigits = "0123456789abcdef";
const textEncoder = new TextEncoder();

export function encodeText(text: string): Bytes {
  return textEncoder.encode(text);
}

export function encodeHex(bytes: Uint8Array): string {
  const codes: number[] = [];
  for (const value of bytes) codes.push(hexDigits.charCodeAt(value >> 4), hexDigits.charCodeAt(value & 15));
  // Unlike a concatenation, this is a flat string, which a Map hashes without copying it first.
  return bytes.length <= 1_024 ? String.fromCharCode(...codes) : new TextDecoder().decode(Uint8Array.from(codes));
}

export function decodeHex(text: string): Bytes {
  if (text.length % 2 !== 0 || /[^0-9a-f]/i.test(text)) {
    throw new TypeError(`expected an even number of hexadecimal digits, got ${JSON.stringify(text.slice(0, 80))}`);
  }
  const bytes = new Uint8Array(text.length / 2);
  for (let index = 0; index < bytes.length; index++) {
    bytes[index] = (decodeDigit(text.charCodeAt(2 * index)) << 4) | decodeDigit(text.charCodeAt(2 * index + 1));
  }
  return bytes;
}

/** Decodes one hexadecimal digit. Letters have bit 6 set, and their low four bits count from 1. */
const decodeDigit = (code: number): number => (code & 15) + 9 * (code >> 6);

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

/** Unlike `slice`, it also copies a Buffer of Node. */
export function copyBytes(bytes: ArrayBufferView | ArrayBuffer): Bytes {
  // JavaScript callers also pass an ArrayBuffer or another view, as WebCrypto accepts them.
  if (!ArrayBuffer.isView(bytes)) return new Uint8Array(bytes).slice();
  return new Uint8Array(bytes.buffer, bytes.byteOffset, bytes.byteLength).slice();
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

export function areBytesEqual(left: Uint8Array, right: Uint8Array): boolean {
  return left.length === right.length && left.every((value, index) => value === right[index]);
}

const poolBufferSize = 2_048;

/** Copies small arrays into shared buffers. `postMessage` costs about 7 µs for each buffer, and far less for a view. */
export class BytePool {
  #buffer = emptyBytes.buffer;
  #offset = 0;

  copyBytes(bytes: Uint8Array): Bytes {
    if (this.#offset + bytes.length > this.#buffer.byteLength) {
      this.#buffer = new ArrayBuffer(Math.max(poolBufferSize, bytes.length));
      this.#offset = 0;
    }
    const copy = new Uint8Array(this.#buffer, this.#offset, bytes.length);
    copy.set(bytes);
    this.#offset += bytes.length;
    return copy;
  }
}

/**
 * Assembles the input of a WebCrypto call, which copies it before it returns. In a browser a new buffer for
 * each call costs as much as the call's cryptography. Nonces are copied out, so that they never depend on this.
 */
export class ScratchBuffer {
  #bytes = new Uint8Array(256);
  #view = new DataView(this.#bytes.buffer);
  #size = 0;
  /** The results of `takeBytes`, by size. A browser wraps each view once, at its first use in a call. */
  #prefixes: Bytes[] = [];

  appendBytes(bytes: Uint8Array): this {
    const offset = this.#extendBy(bytes.length);
    this.#bytes.set(bytes, offset);
    return this;
  }

  appendUint16(value: number): this {
    const offset = this.#extendBy(2);
    this.#view.setUint16(offset, value);
    return this;
  }

  /** Appends the low 64 bits of `value`. */
  appendUint64(value: bigint): this {
    const offset = this.#extendBy(8);
    this.#view.setBigUint64(offset, value);
    return this;
  }

  /** Prefixes `value`, in UTF-8 if it is text, with its 2-byte length. */
  appendField(value: Uint8Array | string): this {
    if (typeof value !== "string") return this.appendUint16(value.length).appendBytes(value);
    const offset = this.#extendBy(2 + 3 * value.length);
    // A call of `encodeInto` costs more than this loop over a name, which is ASCII in most cases.
    let written = 0;
    for (let code; written < value.length && (code = value.charCodeAt(written)) < 0x80; written++)
      this.#bytes[offset + 2 + written] = code;
    if (written < value.length) ({ written } = textEncoder.encodeInto(value, this.#bytes.subarray(offset + 2)));
    this.#view.setUint16(offset, written);
    this.#size = offset + 2 + written;
    return this;
  }

  /** Returns what was appended since the previous call. It is valid until the next append. */
  takeBytes(): Bytes {
    const bytes = (this.#prefixes[this.#size] ??= this.#bytes.subarray(0, this.#size));
    this.#size = 0;
    return bytes;
  }

  /** Grows the contents by `size` bytes, and returns the offset of the new ones. */
  #extendBy(size: number): number {
    this.#size += size;
    if (this.#size > this.#bytes.length) {
      this.#bytes = concatBytes(this.#bytes, new Uint8Array(this.#size));
      this.#view = new DataView(this.#bytes.buffer);
      this.#prefixes = [];
    }
    return this.#size - size;
  }
}
