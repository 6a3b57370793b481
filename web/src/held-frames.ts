// Holds the frames that overtake their key or the floor, as a new speaker's first ones can.

import { type Clock, millisecond, second } from "./clock.js";
import { convertToError, FrameError } from "./errors.js";
import { Deferred } from "./events.js";

/** The time within which a new sender's key must arrive (P5), on a clock that may run 0.1% fast. */
const holdTimeout = 5 * second + 5 * millisecond;
/** How long after a frame its sender's right to send may arrive (P5). An older frame stays refused (P9). */
const floorTimeout = second;
/** Bounds a call's held frames, each of which counts `frameOverhead` bytes more. */
const maxHeldSize = 4 << 20;
const frameOverhead = 128;

interface PendingFrame<Source, Result> {
  readonly source: Source;
  readonly size: number;
  readonly arrivedAt: number;
  readonly decrypt: () => Promise<Result>;
  readonly isProofAwaited: () => boolean;
  readonly result: Deferred<Result>;
  /** The last failure of `decrypt`. */
  error?: Error;
}

interface SourceQueue<Frame> {
  /** Orders the decryptions, of which `taskCount` are unfinished. */
  tail: Promise<void>;
  taskCount: number;
  readonly held: Set<Frame>;
  /** Whether the keys may have changed since `held` was last tried. */
  isRetryDue: boolean;
}

/** Frames of one source and key settle in the order in which they were added. A held frame delays no other. */
export class HeldFrames<Source, Result> {
  readonly #queues = new Map<Source, SourceQueue<PendingFrame<Source, Result>>>();
  /** The held frames of all sources, oldest first. */
  readonly #held = new Set<PendingFrame<Source, Result>>();
  #heldSize = 0;
  #cancelTimer: (() => void) | undefined;
  #isClosed = false;

  constructor(private readonly clock: Pick<Clock, "getTime" | "startTimer">) {}

  /**
   * Settles like `decrypt`, which it repeats after each `retryFrames` while the key, the sender or its right is missing,
   * or while the sender is rejected and `isProofAwaited`.
   */
  addFrame(
    source: Source,
    size: number,
    decrypt: () => Promise<Result>,
    isProofAwaited = () => false,
  ): Promise<Result> {
    const arrivedAt = this.clock.getTime();
    const frame = {
      source,
      size: size + frameOverhead,
      arrivedAt,
      decrypt,
      isProofAwaited,
      result: new Deferred<Result>(),
    };
    const queue = this.#queues.get(source) ?? {
      tail: Promise.resolve(),
      taskCount: 0,
      held: new Set(),
      isRetryDue: false,
    };
    this.#queues.set(source, queue);
    this.#addTask(source, queue, async () => {
      const settle = await tryFrame(frame, this.clock.getTime());
      if (settle) await this.#retryQueue(queue).then(settle);
      else this.#holdFrame(queue, frame);
    });
    return frame.result.promise;
  }

  /** Must be called in the task that changes the keys or the entry of `source`. */
  retryFrames(source: Source): void {
    const queue = this.#queues.get(source);
    if (!queue) return;
    queue.isRetryDue = true;
    this.#addTask(source, queue, () => this.#retryQueue(queue));
  }

  /** Gives up every held frame, and holds no more. */
  close(): void {
    this.#isClosed = true;
    this.#dropFrames();
  }

  #addTask(source: Source, queue: SourceQueue<PendingFrame<Source, Result>>, task: () => Promise<void>): void {
    queue.taskCount++;
    queue.tail = queue.tail.then(task).then(() => {
      if (--queue.taskCount + queue.held.size === 0) this.#queues.delete(source);
    });
  }

  async #retryQueue(queue: SourceQueue<PendingFrame<Source, Result>>): Promise<void> {
    const settlements = new Map<PendingFrame<Source, Result>, () => void>();
    const frames = queue.isRetryDue ? [...queue.held] : [];
    // A key can arrive during a pass, so the results wait for a pass without one.
    while (queue.isRetryDue) {
      queue.isRetryDue = false;
      for (const frame of queue.held) {
        const settle = await tryFrame(frame, this.clock.getTime());
        if (!settle) continue;
        settlements.set(frame, settle);
        this.#releaseFrame(frame);
      }
    }
    for (const frame of frames) settlements.get(frame)?.();
  }

  #holdFrame(queue: SourceQueue<PendingFrame<Source, Result>>, frame: PendingFrame<Source, Result>): void {
    queue.held.add(frame);
    this.#held.add(frame);
    this.#heldSize += frame.size;
    this.#dropFrames();
  }

  #releaseFrame(frame: PendingFrame<Source, Result>): void {
    if (!this.#held.delete(frame)) return;
    this.#heldSize -= frame.size;
    const queue = this.#queues.get(frame.source);
    queue?.held.delete(frame);
    if (queue && queue.taskCount + queue.held.size === 0) this.#queues.delete(frame.source);
    if (this.#held.size > 0) return;
    this.#cancelTimer?.();
    this.#cancelTimer = undefined;
  }

  /** Rejects the frames that have timed out or exceed `maxHeldSize`. */
  #dropFrames(): void {
    const now = this.clock.getTime();
    for (const frame of this.#held) {
      const expiresAt = frame.arrivedAt + holdTimeout;
      if (now < expiresAt && this.#heldSize <= maxHeldSize && !this.#isClosed) {
        this.#cancelTimer ??= this.clock.startTimer(expiresAt - now, () => {
          this.#cancelTimer = undefined;
          this.#dropFrames();
        });
        return;
      }
      this.#releaseFrame(frame);
      frame.result.reject(frame.error ?? new FrameError("missing-key"));
    }
  }
}

/** Returns the function that settles the frame, or undefined if the frame must be held. */
async function tryFrame<Source, Result>(
  frame: PendingFrame<Source, Result>,
  now: number,
): Promise<(() => void) | undefined> {
  const previousError = frame.error;
  if (
    previousError instanceof FrameError &&
    previousError.code === "not-permitted" &&
    now > frame.arrivedAt + floorTimeout
  )
    return () => frame.result.reject(previousError);
  try {
    const plaintext = await frame.decrypt();
    return () => frame.result.resolve(plaintext);
  } catch (cause) {
    const error = (frame.error = convertToError(cause));
    const code = error instanceof FrameError ? error.code : "";
    const isEarly =
      ["missing-key", "unknown-sender", "not-permitted"].includes(code) ||
      (code === "rejected-sender" && frame.isProofAwaited());
    return isEarly ? undefined : () => frame.result.reject(error);
  }
}
