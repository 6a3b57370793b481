import { bindMethods } from "./bind.js";

/** The device's view of time. Instants and durations are integer microseconds. */
export interface Clock {
  /** Returns a positive, monotonic time that never runs slow: it counts frozen and suspended time. */
  getTime(): number;
  /** Returns a monotonic time that never runs fast: it may omit suspended time. */
  getActiveTime(): number;
  /** Calls `callback` once after `delay`, and returns a function that cancels the call. */
  startTimer(delay: number, callback: () => void): () => void;
}

export const millisecond = 1_000;
export const second = 1_000_000;

/** Keeps every time positive when an age is subtracted from it. */
const startTime = 3_600 * second;
/** Browsers round each system clock to as much as 100 ms, so their difference swings by up to twice that. */
const maxRoundingSwingMs = 250;
/** A key is valid for 1 s less than P4 allows, so a smaller step needs no reaction. */
export const minClockStepMs = 750;
/** Exceeds the validity of every key and confirmation. */
const unknownSuspendMs = 15_000;

const readWallOffsetMs = () => Date.now() - performance.now();

/**
 * Notices when the two system clocks have advanced by different amounts. A script sees only the sum of a suspend and a
 * step of the wall clock, so any such difference can hide a suspend of any length.
 */
export class ClockStepDetector {
  #wallOffsetMs = readWallOffsetMs();

  /** Returns whether there was a step since the last call. `wallOffsetMs` is `Date.now() - performance.now()`. */
  detectStep(wallOffsetMs = readWallOffsetMs()): boolean {
    const previousMs = this.#wallOffsetMs;
    const isStep = (offsetMs: number) => Math.abs(offsetMs - previousMs) >= minClockStepMs;
    // The thread may have paused between its readings of the two clocks.
    this.#wallOffsetMs = isStep(wallOffsetMs) ? readWallOffsetMs() : wallOffsetMs;
    return isStep(this.#wallOffsetMs);
  }
}

/**
 * The clock of a browser or Node.
 *
 * On most systems `performance.now()` stops during a suspend, and `Date.now()` can be set. So every
 * forward step of the wall clock counts as a suspend, and a step in either direction that ClockStepDetector
 * reports as one of at least `unknownSuspendMs`. A false suspend mutes a sender for a round trip; see
 * docs/known-issues.md. Small steps are measured from the greatest difference between the clocks so far, so
 * that a swing from rounding counts once and not each time.
 */
export class SystemClock implements Clock {
  readonly #stepDetector = new ClockStepDetector();
  #wallOffsetMs = readWallOffsetMs();
  #suspendedMs = 0;

  constructor() {
    bindMethods(this, SystemClock.prototype);
  }

  getTime(): number {
    const activeMs = performance.now();
    const wallOffsetMs = Date.now() - activeMs;
    const stepMs = wallOffsetMs - this.#wallOffsetMs;
    if (stepMs > 0 || stepMs < -maxRoundingSwingMs) this.#wallOffsetMs = wallOffsetMs;
    this.#suspendedMs += Math.max(stepMs, this.#stepDetector.detectStep(wallOffsetMs) ? unknownSuspendMs : 0);
    return startTime + Math.floor((activeMs + this.#suspendedMs) * millisecond);
  }

  getActiveTime(): number {
    return Math.floor(performance.now() * millisecond);
  }

  /** Races a worker's timer against the page's, so that a worker that fails to load loses no timer. */
  startTimer(delay: number, callback: () => void): () => void {
    const delayMs = Math.max(Math.ceil(delay / millisecond), 0);
    const timerId = ++lastTimerId;
    const cancel = () => {
      clearTimeout(timeout);
      workerTimers.delete(timerId);
    };
    const fire = () => {
      cancel();
      callback();
    };
    const timeout = setTimeout(fire, delayMs);
    workerTimers.set(timerId, fire);
    getTimerWorker()?.postMessage({ timerId, delayMs });
    return cancel;
  }
}

let lastTimerId = 0;
const workerTimers = new Map<number, () => void>();
/** Undefined until the first timer, and null if the environment has no timer worker. */
let timerWorker: Worker | null | undefined;

/** Returns the one timer worker of this page. Node and workers are not throttled, and have none. */
function getTimerWorker(): Worker | null {
  if (timerWorker !== undefined) return timerWorker;
  timerWorker = null;
  if (typeof document === "undefined") return null;
  const warn = () => console.warn("rollcall: timer-worker.js did not load, so a background tab may drop out of calls");
  try {
    // Bundlers find a worker's file only in this exact form of `new Worker(new URL(...))`.
    timerWorker = new Worker(new URL("./timer-worker.js", import.meta.url), { type: "module" });
    timerWorker.onmessage = ({ data }: MessageEvent<number>) => workerTimers.get(data)?.();
    timerWorker.onerror = warn;
  } catch {
    warn();
  }
  return timerWorker;
}

/** A timer that has at most one pending call. */
export class Timer {
  #cancel: (() => void) | undefined;

  constructor(
    private readonly clock: Clock,
    private readonly callback: () => void,
  ) {}

  get isRunning(): boolean {
    return this.#cancel !== undefined;
  }

  /** Replaces the pending call. */
  start(delay: number): void {
    this.stop();
    this.#cancel = this.clock.startTimer(delay, () => {
      this.#cancel = undefined;
      this.callback();
    });
  }

  stop(): void {
    this.#cancel?.();
    this.#cancel = undefined;
  }
}
