// Computes when a message was written, from timestamps that each side echoes, so that the two clocks are never
// compared. See "Dating" in proto/README.md.

import type { Clock } from "./clock.js";

interface Stamp {
  readonly sentAtUs: bigint;
  readonly notBeforeUs: bigint;
}

/** Lower bounds, on the device's clock, for the times of one server frame. */
export interface FrameDates {
  readonly writtenAt: number;
  readonly convertTime: (serverTime: bigint) => number;
}

/** Two clocks may differ in rate by this fraction of an interval. */
const getRateError = (interval: number) => Math.floor(interval / 1_000);

/** The dating state of one connection. Create it before the dial begins. */
export class Dating {
  readonly #openedAt: number;
  /**
   * The last server timestamp. Its age is measured in active time, so that a step of the wall clock cannot move the
   * bound forward.
   */
  #sample: { serverTime: number; activeTime: number } | undefined;

  constructor(private readonly clock: Clock) {
    this.#openedAt = clock.getTime();
  }

  createStamp(): Stamp {
    return { sentAtUs: BigInt(this.clock.getTime()), notBeforeUs: BigInt(this.#getServerTimeBound()) };
  }

  readStamp(stamp: Stamp | undefined): FrameDates {
    const sentAt = Number(stamp?.sentAtUs ?? 0);
    if (sentAt > this.#getServerTimeBound())
      this.#sample = { serverTime: sentAt, activeTime: this.clock.getActiveTime() };
    const writtenAt = Math.min(Math.max(Number(stamp?.notBeforeUs ?? 0), this.#openedAt), this.clock.getTime());
    const convertTime = (serverTime: bigint) => {
      const age = Math.max(sentAt - Number(serverTime), 0);
      return serverTime > 0 ? Math.max(writtenAt - age - getRateError(age), 0) : 0;
    };
    return { writtenAt, convertTime };
  }

  #getServerTimeBound(): number {
    if (!this.#sample) return 0;
    const elapsed = this.clock.getActiveTime() - this.#sample.activeTime;
    return this.#sample.serverTime + elapsed - getRateError(elapsed);
  }
}
