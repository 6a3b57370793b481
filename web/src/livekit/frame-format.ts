// The frame format of LiveKit's key provider: a clear header, the AES-128-GCM ciphertext of the rest, the IV, the IV's
// size, and a key index of 8 bits, here called a slot. The Go type LiveKitKeys states how a key maps to its slot.
//
// LiveKit's own cryptor is not used, because it plays the frames of any track that the SFU declares to be clear.

import { type Bytes, concatBytes } from "../bytes.js";
import { FrameError } from "../errors.js";
import { createSenderValidityCheck, createValidityCheck, type ExportedKey } from "../exported-key.js";
import { createKeyIndex, getGeneration, getStep, MediaKey } from "../keyring/media-key.js";
import { encodeHeader, tagSize } from "../sframe.js";
import { createPrefixLayout, type FrameLayout, sframeLayouts } from "../webrtc/codecs.js";
import type { Decryptor, Encryptor, FrameFormat } from "../webrtc/frame-format.js";
import { escapeBytes, isSliceHeaderKept, splitAtSlice, unescapeBytes } from "../webrtc/h264.js";
import type { SeenTags } from "../webrtc/seen-tags.js";

export const stepCount = 10;
const generationCount = 25;
const ivSize = 12;
const trailerSize = ivSize + 2;
/** The bytes of an H.264 slice that stay clear. */
const clearSliceSize = 2;
/** Bounds the search for an IV with which `isSliceHeaderKept` holds. Each try succeeds with a probability of 1/2. */
const maxAttemptCount = 16;
const derivation = {
  name: "HKDF",
  hash: "SHA-256",
  salt: new TextEncoder().encode("LKFrameEncryptionKey"),
  info: new Uint8Array(128),
};
/** Ends the unauthenticated metadata that a sender may append to a frame. Its size precedes it, inverted. */
const metadataMagic = new TextEncoder().encode("LKTS");

const layouts = new Map<string, FrameLayout>([
  ...sframeLayouts,
  ["audio/opus", createPrefixLayout(() => 1)],
  [
    "video/h264",
    {
      splitFrame: (data) => splitAtSlice(data, (start) => start + clearSliceSize, { keepsDelimiters: true }),
      encodeCiphertext: escapeBytes,
      decodeCiphertext: unescapeBytes,
    },
  ],
]);

async function deriveKey(secret: Bytes): Promise<CryptoKey> {
  const material = await crypto.subtle.importKey("raw", secret, "HKDF", false, ["deriveKey"]);
  return crypto.subtle.deriveKey(derivation, material, { name: "AES-GCM", length: 128 }, false, ["encrypt", "decrypt"]);
}

function parseCiphertext(data: Bytes) {
  if (metadataMagic.every((byte, index) => data.at(index - metadataMagic.length) === byte)) {
    data = data.subarray(0, -((data.at(-metadataMagic.length - 1) ?? 0) ^ 0xff));
  }
  if (data.length < tagSize + trailerSize || data.at(-2) !== ivSize) throw new FrameError("malformed");
  return { sealed: data.subarray(0, -trailerSize), iv: data.subarray(-trailerSize, -2), slot: data.at(-1) ?? 0 };
}

function importSenderKey(key: ExportedKey) {
  const slot = (getGeneration(key.index) % generationCount) * stepCount + getStep(key.index);
  return { slot, cryptoKey: deriveKey(key.secret), isValid: createSenderValidityCheck(key) };
}

class LiveKitEncryptor implements Encryptor {
  #current: ReturnType<typeof importSenderKey>;

  constructor(key: ExportedKey) {
    this.#current = importSenderKey(key);
  }

  updateKey(key: ExportedKey): void {
    this.#current = importSenderKey(key);
  }

  async encrypt(payload: Bytes, header: Bytes): Promise<Bytes> {
    for (let attemptCount = 1; ; attemptCount++) {
      const used = this.#current;
      const iv = crypto.getRandomValues(new Uint8Array(ivSize));
      const algorithm = { name: "AES-GCM", iv, additionalData: header };
      const sealed = new Uint8Array(await crypto.subtle.encrypt(algorithm, await used.cryptoKey, payload));
      // An update may have shortened the validity.
      if (used !== this.#current) continue;
      if (!used.isValid()) throw new FrameError("muted");
      // Chromium reads the parameter set ID of an H.264 key frame before the decryption, and it may lie in the payload.
      if (attemptCount < maxAttemptCount && !isSliceHeaderKept(header, payload, sealed)) continue;
      return concatBytes(sealed, iv, Uint8Array.of(ivSize, used.slot));
    }
  }
}

/** Decrypts one generation, from the step of its key on. */
class LiveKitDecryptor implements Decryptor {
  readonly #firstKey: MediaKey;
  readonly #cryptoKeysByStep: Promise<CryptoKey>[] = [];
  #isValid: () => boolean;

  constructor(
    key: ExportedKey,
    private readonly seenTags: SeenTags,
  ) {
    this.#firstKey = new MediaKey(key.index, Promise.resolve(key.secret));
    this.#isValid = createValidityCheck(key);
  }

  updateValidity(key: ExportedKey): void {
    this.#isValid = createValidityCheck(key);
  }

  async decrypt(ciphertext: Bytes, header: Bytes): Promise<Bytes> {
    const { sealed, iv, slot } = parseCiphertext(ciphertext);
    const step = slot % stepCount;
    const key = this.#firstKey.findKey(createKeyIndex(getGeneration(this.#firstKey.index)) + BigInt(step));
    if (!key || !this.#isValid()) throw new FrameError("missing-key");
    const cryptoKey = await (this.#cryptoKeysByStep[step] ??= key.secret.then(deriveKey));
    const plaintext = await crypto.subtle
      .decrypt({ name: "AES-GCM", iv, additionalData: header }, cryptoKey, sealed)
      .catch(() => {
        // The slot may already belong to a generation that has not arrived.
        throw new FrameError("missing-key");
      });
    if (!this.seenTags.addTag(sealed.subarray(-tagSize))) throw new FrameError("replay");
    return new Uint8Array(plaintext);
  }
}

export const liveKitFormat: FrameFormat = {
  layouts,
  createEncryptor: (key) => new LiveKitEncryptor(key),
  createDecryptor: (key, { seenTags }) => new LiveKitDecryptor(key, seenTags),
  findDecryptor(ciphertext, decryptors) {
    const remainder = Math.floor(parseCiphertext(ciphertext).slot / stepCount);
    return decryptors.get(Math.max(...[...decryptors.keys()].filter((key) => key % generationCount === remainder)));
  },
  // A slot does not name its generation. One that no sender reaches requests the present keys.
  createKeyRequest: () => encodeHeader(createKeyIndex(2 ** 32 - 1), 0n),
};
