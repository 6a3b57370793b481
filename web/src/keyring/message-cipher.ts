// The cryptography of sealed messages. It passes internal/keyring/testdata/messages.json, as the Go SDK does.

import { type Bytes, concatBytes, decodeHex, emptyBytes, encodeInteger, encodeText } from "../bytes.js";
import type { MembershipId } from "../identity.js";
import { createHkdfParameters } from "../sframe.js";

export const maxMessageSize = 1024;
const label = encodeText("rollcall.v1 message key");
/** The first word of a receipt's nonce. That of a message is 1 for the moderators, and otherwise 0. */
const receiptPurpose = 2;
/** How many later messages of one sender can overtake one that is still accepted. */
const maxSeenCount = 256;
/** Forgetting a sender would permit a replay, so further ones are refused. */
const maxSenderCount = 96_000;

const createAlgorithm = (purpose: number, sequence: bigint): AesGcmParams => ({
  name: "AES-GCM",
  iv: concatBytes(encodeInteger(purpose, 4), encodeInteger(sequence, 8)),
});

/** Seals the messages of a membership for one peer, and opens that peer's. */
export class MessageCipher {
  private constructor(
    private readonly outgoingKey: CryptoKey,
    private readonly incomingKey: CryptoKey,
  ) {}

  /** Resolves to undefined if `publicKey` is unusable. */
  static async create(
    own: { readonly id: MembershipId; readonly privateKey: CryptoKey },
    peerId: MembershipId,
    publicKey: Uint8Array,
  ): Promise<MessageCipher | undefined> {
    const { subtle } = crypto;
    try {
      const agreement = {
        name: "X25519",
        public: await subtle.importKey("raw", publicKey.slice(), "X25519", true, []),
      };
      const secret = await subtle.deriveKey(agreement, own.privateKey, "HKDF", false, ["deriveKey"]);
      const deriveKey = (senderId: MembershipId, recipientId: MembershipId, usage: KeyUsage) => {
        const parameters = createHkdfParameters("SHA-256", concatBytes(label, decodeHex(senderId + recipientId)));
        return subtle.deriveKey(parameters, secret, { name: "AES-GCM", length: 128 }, false, [usage]);
      };
      return new MessageCipher(await deriveKey(own.id, peerId, "encrypt"), await deriveKey(peerId, own.id, "decrypt"));
    } catch {
      return undefined; // WebCrypto refuses an all-zero shared secret.
    }
  }

  /** It must get each `sequence` with only one plaintext. */
  sealMessage(sequence: bigint, isForModerators: boolean, plaintext: Bytes): Promise<Bytes> {
    return this.#encrypt(Number(isForModerators), sequence, plaintext);
  }

  /** Resolves to undefined unless `ciphertext` authenticates. It does not detect a replay. */
  async openMessage(sequence: bigint, isForModerators: boolean, ciphertext: Uint8Array): Promise<Bytes | undefined> {
    const plaintext = await this.#decrypt(Number(isForModerators), sequence, ciphertext);
    return plaintext && plaintext.length <= maxMessageSize ? plaintext : undefined;
  }

  createReceipt(sequence: bigint): Promise<Bytes> {
    return this.#encrypt(receiptPurpose, sequence, emptyBytes);
  }

  async verifyReceipt(sequence: bigint, tag: Uint8Array): Promise<boolean> {
    return (await this.#decrypt(receiptPurpose, sequence, tag)) !== undefined;
  }

  async #encrypt(purpose: number, sequence: bigint, input: Bytes): Promise<Bytes> {
    return new Uint8Array(await crypto.subtle.encrypt(createAlgorithm(purpose, sequence), this.outgoingKey, input));
  }

  #decrypt(purpose: number, sequence: bigint, input: Uint8Array): Promise<Bytes | undefined> {
    return crypto.subtle.decrypt(createAlgorithm(purpose, sequence), this.incomingKey, input.slice()).then(
      (output) => new Uint8Array(output),
      () => undefined,
    );
  }
}

/** The greatest sequence numbers of each sender, for as long as a membership lasts. */
export class MessageWindows {
  /** Each list ascends. */
  readonly #seenBySender = new Map<MembershipId, bigint[]>();

  /** Returns "new" at most once for each `senderId` and `sequence`. Only a refused message gets no receipt. */
  recordMessage(senderId: MembershipId, sequence: bigint): "new" | "repeated" | "refused" {
    const seen = this.#seenBySender.get(senderId) ?? [];
    const index = seen.findLastIndex((other) => other < sequence) + 1;
    if (seen[index] === sequence) return "repeated";
    const isFull = seen.length === 0 && this.#seenBySender.size === maxSenderCount;
    if (isFull || (index === 0 && seen.length === maxSeenCount)) return "refused";
    this.#seenBySender.set(senderId, seen.toSpliced(index, 0, sequence).slice(-maxSeenCount));
    return "new";
  }
}
