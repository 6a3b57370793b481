import { type Bytes, concatBytes, encodeField, encodeInteger, encodeText } from "../bytes.js";
import { createHkdfParameters } from "../sframe.js";
import type { KeyIndex, MediaKey } from "./media-key.js";

export const ciphertextSize = 48;

const label = encodeText("rollcall.v1 pairwise key");

/** The own membership's side of every pairwise channel. */
export class LocalKey {
  /** The start of every pairwise key's HKDF info. */
  readonly infoPrefix: Bytes;

  constructor(
    roomId: string,
    readonly id: Bytes,
    readonly privateKey: CryptoKey,
  ) {
    this.infoPrefix = concatBytes(label, encodeField(encodeText(roomId)));
  }
}

/** Encrypts media keys for one peer, and decrypts the peer's. Each key is derived on its first use. */
export class PairwiseChannel {
  #sharedSecret: Promise<CryptoKey> | undefined;
  #sendingKey: Promise<CryptoKey> | undefined;
  #receivingKey: Promise<CryptoKey> | undefined;

  constructor(
    private readonly local: LocalKey,
    private readonly peerId: Bytes,
    private readonly peerPublicKey: Bytes,
  ) {}

  /** Returns undefined if the peer's public key is unusable. WebCrypto refuses an all-zero shared secret. */
  async encryptKey(key: MediaKey): Promise<Bytes | undefined> {
    const pairwiseKey = await (this.#sendingKey ??= this.#deriveKey(this.local.id, this.peerId)).catch(() => undefined);
    return (
      pairwiseKey &&
      new Uint8Array(await crypto.subtle.encrypt(createParameters(key.index), pairwiseKey, await key.secret))
    );
  }

  /** Returns undefined if `ciphertext` does not authenticate. */
  async decryptKey(index: KeyIndex, ciphertext: Bytes): Promise<Bytes | undefined> {
    try {
      const pairwiseKey = await (this.#receivingKey ??= this.#deriveKey(this.peerId, this.local.id));
      return new Uint8Array(await crypto.subtle.decrypt(createParameters(index), pairwiseKey, ciphertext));
    } catch {
      return undefined;
    }
  }

  async #deriveKey(senderId: Bytes, recipientId: Bytes): Promise<CryptoKey> {
    const sharedSecret = await (this.#sharedSecret ??= this.#deriveSharedSecret());
    const info = concatBytes(this.local.infoPrefix, senderId, recipientId);
    const algorithm = { name: "AES-GCM", length: 128 };
    return crypto.subtle.deriveKey(createHkdfParameters("SHA-256", info), sharedSecret, algorithm, false, [
      "encrypt",
      "decrypt",
    ]);
  }

  async #deriveSharedSecret(): Promise<CryptoKey> {
    const peerKey = await crypto.subtle.importKey("raw", this.peerPublicKey, "X25519", true, []);
    return crypto.subtle.deriveKey({ name: "X25519", public: peerKey }, this.local.privateKey, "HKDF", false, [
      "deriveKey",
    ]);
  }
}

function createParameters(index: KeyIndex): AesGcmParams {
  return { name: "AES-GCM", iv: encodeInteger(index, 12) };
}
