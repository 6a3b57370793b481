// Keys for code that encrypts frames outside the SDK, such as a WebRTC encoded transform in a worker.

import { bindMethods } from "./bind.js";
import { type Bytes, concatBytes, copyBytes, emptyBytes } from "./bytes.js";
import { ClockStepDetector, millisecond, minClockStepMs } from "./clock.js";
import { FrameError } from "./errors.js";
import { encodeMembershipId, type MembershipId } from "./identity.js";
import { getGeneration, getTrack, type KeyIndex, MediaKey } from "./keyring/media-key.js";
import { ReceivedGeneration } from "./keyring/received-keys.js";
import type { WindowsByTrack } from "./keyring/replay-window.js";
import { decodeHeader, tagSize } from "./sframe.js";

/** An SFrame base key. It is plain data, so `postMessage` can carry it. */
export interface ExportedKey {
  readonly sender: MembershipId;
  readonly index: KeyIndex;
  readonly secret: Bytes;
  /** The end of its validity on the clock of `Date.now()`. Infinite for a sender's newest received key. */
  readonly validUntilMs: number;
  /** The validity that remained at the export. It bounds the key's use if the wall clock is set back. */
  readonly validForMs: number;
}

export type KeyValidity = Pick<ExportedKey, "validUntilMs" | "validForMs">;

export interface ExportedSenderKey extends ExportedKey {
  /** The first of `reservedCounterCount` frame counters that nothing else uses in this generation. */
  readonly firstCounter: bigint;
}

export const reservedCounterCount = 1n << 32n;

export interface FrameHeader {
  readonly keyIndex: KeyIndex;
  readonly plaintextSize: number;
}

/** Reads what an SFrame shows without its key. None of it is authenticated. */
export function parseFrameHeader(data: Uint8Array): FrameHeader {
  const { keyId, size } = decodeHeader(data);
  return { keyIndex: keyId, plaintextSize: Math.max(data.length - size - tagSize, 0) };
}

/** `validFor` is in microseconds from now. */
export function exportKey(sender: MembershipId, index: KeyIndex, secret: Bytes, validFor: number): ExportedKey {
  const validForMs = Math.floor(validFor / 1_000);
  const validUntilMs = Date.now() + validForMs;
  return { sender, index, validUntilMs, validForMs, secret: secret.slice() };
}

/** Returns a function that says whether `key`, which has just been received, is still valid. */
export function createValidityCheck({ validUntilMs, validForMs }: KeyValidity): () => boolean {
  const importedAtMs = performance.now();
  return () => {
    const remainingMs = validForMs - (performance.now() - importedAtMs);
    const nowMs = Date.now();
    // The deadline follows a backward step, since `performance.now()` would omit a later suspend.
    validUntilMs = Math.min(validUntilMs, nowMs + remainingMs);
    return nowMs < validUntilMs;
  };
}

/** Like `createValidityCheck`, but a step of the wall clock since the export ends the validity: it can hide a suspend (P4). */
export function createSenderValidityCheck(key: KeyValidity): () => boolean {
  const [isValid, stepDetector] = [createValidityCheck(key), new ClockStepDetector()];
  let hasStepped = key.validUntilMs - key.validForMs - Date.now() >= minClockStepMs;
  return () => !(hasStepped ||= stepDetector.detectStep()) && isValid();
}

/** Encrypts one track until its key's validity ends. Pass each export to at most one FrameEncryptor, once. */
export class FrameEncryptor {
  #current: ReturnType<typeof importSenderKey>;
  #counter: bigint;
  #counterLimit: bigint;

  constructor(key: ExportedSenderKey) {
    bindMethods(this, FrameEncryptor.prototype);
    this.#current = importSenderKey(key);
    this.#counter = key.firstCounter;
    this.#counterLimit = key.firstCounter + reservedCounterCount;
  }

  /**
   * Switches to a later export of the same track, and ignores an earlier one. The counter continues within a
   * generation.
   */
  updateKey(key: ExportedSenderKey): void {
    const { sender, index, firstCounter } = this.#current.exported;
    if (getTrack(key.firstCounter) !== getTrack(firstCounter)) {
      throw new RangeError(`the key is for track ${getTrack(key.firstCounter)}, expected ${getTrack(firstCounter)}`);
    }
    const generationDifference = key.sender === sender ? getGeneration(key.index) - getGeneration(index) : 1;
    if (generationDifference < 0 || (generationDifference === 0 && key.firstCounter <= firstCounter)) return;
    this.#current = importSenderKey(key);
    if (generationDifference > 0 || this.#counterLimit - this.#counter < reservedCounterCount / 2n) {
      this.#counter = key.firstCounter;
      this.#counterLimit = key.firstCounter + reservedCounterCount;
    }
  }

  /**
   * Returns an SFrame, or rejects with the FrameError "muted". The frame authenticates `additionalData`, which
   * it does not contain.
   */
  async encrypt(plaintext: Bytes, additionalData: Uint8Array = emptyBytes): Promise<Bytes> {
    [plaintext, additionalData] = [copyBytes(plaintext), copyBytes(additionalData)];
    const used = this.#current;
    const counter = this.#counter++;
    if (counter >= this.#counterLimit) throw new FrameError("muted");
    const frame = await (
      await used.key.getCipher()
    ).encrypt(counter, concatBytes(used.sender, additionalData), plaintext);
    // An update may have shortened the validity.
    if (used !== this.#current) return this.encrypt(plaintext, additionalData);
    if (!used.isValid()) throw new FrameError("muted");
    return frame;
  }
}

function importSenderKey(key: ExportedSenderKey) {
  return {
    exported: { sender: key.sender, index: key.index, firstCounter: key.firstCounter },
    key: new MediaKey(key.index, Promise.resolve(copyBytes(key.secret))),
    sender: encodeMembershipId(key.sender),
    isValid: createSenderValidityCheck(key),
  };
}

/** Decrypts one generation of one sender until its validity ends. It ratchets, and keeps a replay window for each track. */
export class FrameDecryptor {
  readonly #generation: ReceivedGeneration;
  readonly #metadata: Bytes;
  #isValid: () => boolean;

  /** Decryptors of one generation that get the same `windows`, an initially empty Map, accept each frame once in total. */
  constructor(key: ExportedKey, windows?: WindowsByTrack) {
    bindMethods(this, FrameDecryptor.prototype);
    this.#generation = new ReceivedGeneration(new MediaKey(key.index, Promise.resolve(copyBytes(key.secret))), windows);
    this.#metadata = encodeMembershipId(key.sender);
    this.#isValid = createValidityCheck(key);
  }

  /** Takes the validity of a later export of the same generation, and keeps the replay window. */
  updateValidity(key: ExportedKey): void {
    this.#isValid = createValidityCheck(key);
  }

  async decrypt(data: Bytes, additionalData: Uint8Array = emptyBytes): Promise<Bytes> {
    if (!this.#isValid()) throw new FrameError("missing-key");
    data = copyBytes(data);
    const metadata = concatBytes(this.#metadata, copyBytes(additionalData));
    return this.#generation.decrypt(performance.now() * millisecond, decodeHeader(data), metadata, data);
  }
}
