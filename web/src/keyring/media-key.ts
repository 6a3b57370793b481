import type { Bytes } from "../bytes.js";
import { aes128Gcm, FrameCipher, ratchetBaseKey } from "../sframe.js";

/** Names one key of a sender: its generation × 65,536 + its ratchet step. */
export type KeyIndex = bigint;

export const secretSize = 32;
/** A receiver ratchets at most this far to reach a frame's key. */
const maxLookAhead = 160;

export const createKeyIndex = (generation: number): KeyIndex => BigInt(generation) << 16n;
export const getGeneration = (index: KeyIndex): number => Number(index >> 16n);
export const getStep = (index: KeyIndex): number => Number(index & 0xffffn);
/** The high byte of a frame counter is its track, and the rest is its sequence number. */
export const sequenceLimit = 1n << 56n;
export const trackCount = 256;
export const getTrack = (counter: bigint): number => Number(counter / sequenceLimit);
/** Returns "generation.step". */
export const formatKeyIndex = (index: KeyIndex): string => `${getGeneration(index)}.${getStep(index)}`;

/**
 * One ratchet step. Its secret is a promise, so the key ring can ratchet synchronously. A key refers
 * only to later keys, so dropping it erases it.
 */
export class MediaKey {
  #cipher: Promise<FrameCipher> | undefined;
  #next: MediaKey | undefined;

  constructor(
    readonly index: KeyIndex,
    readonly secret: Promise<Bytes>,
  ) {}

  getCipher(): Promise<FrameCipher> {
    return (this.#cipher ??= this.secret.then((secret) => FrameCipher.derive(aes128Gcm, this.index, secret)));
  }

  getNext(): MediaKey {
    return (this.#next ??= new MediaKey(
      this.index + 1n,
      this.secret.then((secret) => ratchetBaseKey(aes128Gcm, secret)),
    ));
  }

  /** Returns the key of `index`, unless it is of another generation, earlier, or beyond the look-ahead. */
  findKey(index: KeyIndex): MediaKey | undefined {
    if (index === this.index) return this;
    const isReachable = index > this.index && index - this.index <= maxLookAhead;
    return isReachable && getGeneration(index) === getGeneration(this.index)
      ? this.getNext().findKey(index)
      : undefined;
  }
}
