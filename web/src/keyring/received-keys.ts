// Each time in this module is an active time. A step of the wall clock would otherwise drop a generation that its sender
// still uses, and for good (P5).

import type { Bytes } from "../bytes.js";
import { second } from "../clock.js";
import { FrameError } from "../errors.js";
import type { Header } from "../sframe.js";
import { getGeneration, getTrack, type KeyIndex, type MediaKey } from "./media-key.js";
import { reorderRetention, ReplayWindow, type WindowsByTrack } from "./replay-window.js";

/** A sender uses a superseded generation for at most 14 s, and its last frame takes up to 5 s. */
const supersededRetention = 20 * second;
/** Bounds the memory for a sender that rotates without the least spacing. One that obeys it needs 81. */
const maxGenerationCount = 1_024;

/** One generation of another member. */
export class ReceivedGeneration {
  readonly number: number;
  expiresAt = Infinity;
  readonly #windowsByTrack: WindowsByTrack;
  /** At `dueAt`, the steps below `index` expire. */
  #advance: { readonly index: KeyIndex; readonly dueAt: number } | undefined;

  /** `key` is the earliest step that is held. */
  constructor(
    public key: MediaKey,
    windowsByTrack: WindowsByTrack = new Map(),
  ) {
    this.#windowsByTrack = windowsByTrack;
    this.number = getGeneration(key.index);
  }

  /** Takes `key` if it has an earlier step, which a repetition has overtaken. The replay windows stay. */
  installEarlierStep(key: MediaKey): void {
    if (key.index < this.key.index) [this.key, this.#advance] = [key, undefined];
  }

  /** `now` is the frame's arrival. */
  async decrypt(now: number, header: Header, metadata: Bytes, frame: Bytes): Promise<Bytes> {
    if (this.#advance && now >= this.#advance.dueAt) {
      this.key = this.key.findKey(this.#advance.index) ?? this.key;
      this.#advance = undefined;
    }
    const key = this.key.findKey(header.keyId);
    if (!key) throw new FrameError("missing-key");
    this.#checkReplay(now, header.counter);
    const plaintext = await (await key.getCipher()).decrypt(header, metadata, frame);
    // A copy of this frame may have authenticated meanwhile.
    const window = this.#checkReplay(now, header.counter);
    window.markSeen(now, header.counter);
    this.#windowsByTrack.set(getTrack(header.counter), window);
    if (key.index > this.key.index) this.#advance ??= { index: key.index, dueAt: now + reorderRetention };
    return plaintext;
  }

  /** Returns the window of the counter's track, or throws the FrameError "replay". */
  #checkReplay(now: number, counter: bigint): ReplayWindow {
    const window = this.#windowsByTrack.get(getTrack(counter)) ?? new ReplayWindow();
    if (!window.isAcceptable(now, counter)) throw new FrameError("replay");
    return window;
  }
}

/** Rejects the replayed frames of one sender. It has no secret, and outlives the sender's keys. */
export class ReplayState {
  /** Generations up to this one are never installed again, which would reset their replay window. */
  droppedGeneration = 0;
  readonly windowsByGeneration = new Map<number, WindowsByTrack>();
}

/** The keys of one sender. */
export class ReceivedKeys {
  /** In ascending order. */
  generations: ReceivedGeneration[] = [];
  replayState = new ReplayState();

  findGeneration(number: number): ReceivedGeneration | undefined {
    return this.generations.find((generation) => generation.number === number);
  }

  /** Returns whether the generation is neither held nor dropped. */
  lacksGeneration(number: number): boolean {
    return number > this.replayState.droppedGeneration && !this.findGeneration(number);
  }

  /** Returns whether the generation is new. */
  install(now: number, key: MediaKey): boolean {
    this.prune(now);
    const { windowsByGeneration } = this.replayState;
    const number = getGeneration(key.index);
    if (!this.lacksGeneration(number)) return false;
    if (!windowsByGeneration.has(number)) windowsByGeneration.set(number, new Map());
    const installed = new ReceivedGeneration(key, windowsByGeneration.get(number));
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
    for (const { number } of this.generations.splice(0, dropCount)) {
      this.replayState.droppedGeneration = number;
      this.replayState.windowsByGeneration.delete(number);
    }
  }
}
