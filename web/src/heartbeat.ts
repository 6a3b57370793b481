import { type Clock, millisecond, second, Timer } from "./clock.js";

/** How late a frame may be. It covers one retransmission on a path with a round trip of 150 ms. */
const margin = 0.4 * second;
/** The margin is longer by up to `maxBackoff` for this long after a timeout, so a bad link causes few handshakes. */
const backoffDuration = 30 * second;
const maxBackoff = 1.5 * second;

/** Calls `onTimeout` when the server has not sent a frame within the interval that its last one stated. */
export class HeartbeatMonitor {
  /** What the server last stated, or 0. */
  interval = 0;
  /** When the next input is due, without the margin. */
  #dueAt = Infinity;
  #backoffEndsAt = 0;
  #backoff = 0;
  /** When `#firstHalfTimer` fires. It is not moved for each frame, which would cost a message to the timer worker. */
  #checkAt = Infinity;
  /** A blocked thread consumes only the half of the margin in which it starts, which leaves the other for reading. */
  readonly #firstHalfTimer: Timer;
  readonly #secondHalfTimer: Timer;

  constructor(
    private readonly clock: Clock,
    onTimeout: () => void,
  ) {
    this.#firstHalfTimer = new Timer(clock, () => {
      this.#checkAt = Infinity;
      if (clock.getTime() >= this.#dueAt + margin / 2) this.#secondHalfTimer.start(margin / 2);
      else this.#expectInput(this.#dueAt);
    });
    this.#secondHalfTimer = new Timer(clock, () => {
      this.#backoff = maxBackoff * (1 - Math.random() / 2);
      this.#backoffEndsAt = clock.getTime() + backoffDuration;
      onTimeout();
    });
  }

  /** `intervalMs` is that of a frame, and undefined for a fragment. */
  recordInput(intervalMs?: number): void {
    if (intervalMs !== undefined) this.interval = intervalMs * millisecond;
    const now = this.clock.getTime();
    if (this.interval === 0) this.stop();
    else this.#expectInput(now + this.interval + (now < this.#backoffEndsAt ? this.#backoff : 0));
  }

  /** Expects input within the margin, whatever the interval. */
  expectAnswer(): void {
    if (!this.#secondHalfTimer.isRunning) this.#expectInput(Math.min(this.#dueAt, this.clock.getTime()));
  }

  /** Expects nothing until the next input. */
  stop(): void {
    this.#dueAt = this.#checkAt = Infinity;
    this.#firstHalfTimer.stop();
    this.#secondHalfTimer.stop();
  }

  #expectInput(dueAt: number): void {
    this.#dueAt = dueAt;
    this.#secondHalfTimer.stop();
    if (dueAt + margin / 2 >= this.#checkAt) return;
    this.#checkAt = dueAt + margin / 2;
    this.#firstHalfTimer.start(this.#checkAt - this.clock.getTime());
  }
}
