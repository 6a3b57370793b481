// SFrame (RFC 9605) with its AES-GCM cipher suites, and the ratchet of its section 5.1.

import {
  type Bytes,
  concatBytes,
  decodeInteger,
  emptyBytes,
  encodeInteger,
  encodeText,
  ScratchBuffer,
} from "./bytes.js";
import { FrameError } from "./errors.js";

export interface CipherSuite {
  readonly id: number;
  readonly hash: "SHA-256" | "SHA-512";
  readonly hashSize: number;
  readonly keySize: number;
}

export const aes128Gcm: CipherSuite = { id: 4, hash: "SHA-256", hashSize: 32, keySize: 16 };
export const aes256Gcm: CipherSuite = { id: 5, hash: "SHA-512", hashSize: 64, keySize: 32 };

const nonceSize = 12;
export const tagSize = 16;
const keyLabel = encodeText("SFrame 1.0 Secret key ");
const saltLabel = encodeText("SFrame 1.0 Secret salt ");
const ratchetLabel = encodeText("SFrame 1.0 Ratchet");
const scratch = new ScratchBuffer();

export interface Header {
  readonly keyId: bigint;
  readonly counter: bigint;
  /** The encoded size in bytes. */
  readonly size: number;
}

export function encodeHeader(keyId: bigint, counter: bigint): Bytes {
  const [keyBits, keyBytes] = encodeHeaderField(keyId);
  const [counterBits, counterBytes] = encodeHeaderField(counter);
  return concatBytes(Uint8Array.of((keyBits << 4) | counterBits), keyBytes, counterBytes);
}

/** Returns the field's half of the first byte, and its extension. */
function encodeHeaderField(value: bigint): [number, Bytes] {
  if (value < 8n) return [Number(value), emptyBytes];
  const size = Math.ceil(value.toString(16).length / 2);
  return [8 | (size - 1), encodeInteger(value, size)];
}

/** Reads the header at the start of `frame`, which must be in its shortest encoding, or throws the FrameError "malformed". */
export function decodeHeader(frame: Uint8Array): Header {
  const firstByte = frame[0];
  if (firstByte === undefined) throw new FrameError("malformed");
  let size = 1;
  const readField = (bits: number) => {
    if (bits < 8) return BigInt(bits);
    const bytes = frame.subarray(size, (size += bits - 7));
    const isShortest = (bytes[0] ?? 0) >= (bytes.length === 1 ? 8 : 1);
    if (size > frame.length || !isShortest) throw new FrameError("malformed");
    return decodeInteger(bytes);
  };
  const keyId = readField(firstByte >> 4);
  const counter = readField(firstByte & 15);
  return { keyId, counter, size };
}

export function importKeyMaterial(material: Bytes): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", material, "HKDF", false, ["deriveBits", "deriveKey"]);
}

/** Returns the parameters of HKDF with an empty salt. */
export function createHkdfParameters(hash: CipherSuite["hash"], info: Bytes): HkdfParams {
  return { name: "HKDF", hash, salt: emptyBytes, info };
}

/** Returns the base key of the next ratchet step. */
export async function ratchetBaseKey(suite: CipherSuite, baseKey: Bytes): Promise<Bytes> {
  const parameters = createHkdfParameters(suite.hash, ratchetLabel);
  return new Uint8Array(
    await crypto.subtle.deriveBits(parameters, await importKeyMaterial(baseKey), 8 * suite.hashSize),
  );
}

/** The AEAD key and salt of one key ID. The caller must never use a counter twice. */
export class FrameCipher {
  private constructor(
    private readonly keyId: bigint,
    private readonly key: CryptoKey,
    private readonly salt: DataView,
  ) {}

  static async derive(suite: CipherSuite, keyId: bigint, baseKey: Bytes): Promise<FrameCipher> {
    const material = await importKeyMaterial(baseKey);
    const createParameters = (label: Bytes) =>
      createHkdfParameters(
        suite.hash,
        scratch.appendBytes(label).appendUint64(keyId).appendUint16(suite.id).takeBytes(),
      );
    const algorithm = { name: "AES-GCM", length: 8 * suite.keySize };
    const [key, salt] = await Promise.all([
      crypto.subtle.deriveKey(createParameters(keyLabel), material, algorithm, false, ["encrypt", "decrypt"]),
      crypto.subtle.deriveBits(createParameters(saltLabel), material, 8 * nonceSize),
    ]);
    return new FrameCipher(keyId, key, new DataView(salt));
  }

  async encrypt(counter: bigint, metadata: Bytes, plaintext: Bytes): Promise<Bytes> {
    const header = encodeHeader(this.keyId, counter);
    const ciphertext = await crypto.subtle.encrypt(
      this.createParameters(counter, header, metadata),
      this.key,
      plaintext,
    );
    return concatBytes(header, new Uint8Array(ciphertext));
  }

  /** Returns the plaintext of `frame`, whose header is `header`, or throws the FrameError "authentication". */
  async decrypt(header: Header, metadata: Bytes, frame: Bytes): Promise<Bytes> {
    const parameters = this.createParameters(header.counter, frame.subarray(0, header.size), metadata);
    try {
      return new Uint8Array(await crypto.subtle.decrypt(parameters, this.key, frame.subarray(header.size)));
    } catch {
      throw new FrameError("authentication");
    }
  }

  /** The result is valid until the next call. */
  private createParameters(counter: bigint, header: Bytes, metadata: Bytes): AesGcmParams {
    scratch.appendUint16(this.salt.getUint16(0)).appendUint16(this.salt.getUint16(2));
    const iv = scratch
      .appendUint64(this.salt.getBigUint64(4) ^ counter)
      .takeBytes()
      .slice();
    return { name: "AES-GCM", iv, additionalData: scratch.appendBytes(header).appendBytes(metadata).takeBytes() };
  }
}
