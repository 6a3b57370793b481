import type { Bytes } from "../bytes.js";
import { second } from "../clock.js";
import { FrameError } from "../errors.js";
import type { Header } from "../sframe.js";
import { getGeneration, type MediaKey } from "./media-key.js";

const supersededRetention = 15 * second;
const maxGenerationCount = 8;
const replayWindowSize = 64n;

/** One generation of another member. */
export class ReceivedGeneration {
  readonly number: number;
  expiresAt = Infinity;
  #highestCounter = -1n;
  /** Bit n is set if the counter `highestCounter - n` has authenticated. */
  #counterBits = 0n;

  /** `key` is the earliest step that is held. */
  constructor(public key: MediaKey) {
    this.number = getGeneration(key.index);
  }

  async decrypt(header: Header, metadata: Bytes, frame: Bytes): Promise<Bytes> {
    const key = this.key.findKey(header.keyId);
    if (!key) throw new FrameError("missing-key");
    this.#checkReplay(header.counter);
    const plaintext = await (await key.getCipher()).decrypt(header, metadata, frame);
    // A copy of this frame may have authenticated meanwhile.
    this.#checkReplay(header.counter);
    this.#recordCounter(header.counter);
    this.key = this.key.findKey(header.keyId - 1n) ?? this.key;
    return plaintext;
  }

  #checkReplay(counter: bigint): void {
    const distance = this.#highestCounter - counter;
    if (distance >= replayWindowSize || (distance >= 0n && (this.#counterBits >> distance) & 1n)) {
      throw new FrameError("replay");
    }
  }

  #recordCounter(counter: bigint): void {
    const advance = counter - this.#highestCounter;
    if (advance > 0n) {
      this.#counterBits = advance < replayWindowSize ? BigInt.asUintN(64, this.#counterBits << advance) : 0n;
      this.#highestCounter = counter;
    }
    this.#counterBits |= 1n << (this.#highestCounter - counter);
  }
}

/** The keys of one sender. */
export class ReceivedKeys {
  /** In ascending order. */
  generations: ReceivedGeneration[] = [];
  /** Generations up to this one are never installed again, which would reset their replay window. */
  droppedGeneration = 0;

  findGeneration(number: number): ReceivedGeneration | undefined {
    return this.generations.find((generation) => generation.number === number);
  }

  /** Returns whether the generation is new. */
  install(now: number, key: MediaKey): boolean {
    this.prune(now);
    const installed = new ReceivedGeneration(key);
    if (installed.number <= this.droppedGeneration || this.findGeneration(installed.number)) return false;
    this.generations = [...this.generations, installed].sort((left, right) => left.number - right.number);
    for (const generation of this.generations.slice(0, -1)) {
      generation.expiresAt = Math.min(generation.expiresAt, now + supersededRetention);
    }
    this.prune(now);
    return true;
  }

  prune(now: number): void {
    const lastExpiredIndex = this.generations.findLastIndex((generation) => now >= generation.expiresAt);
    const dropCount = Math.max(lastExpiredIndex + 1, this.generations.length - maxGenerationCount);
    this.droppedGeneration = this.generations.splice(0, dropCount).at(-1)?.number ?? this.droppedGeneration;
  }
}
