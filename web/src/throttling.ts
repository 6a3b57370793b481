import { second } from "./clock.js";

/** The longest delay with which Chromium starts a WebSocket after many have failed or were cancelled. */
export const maxThrottlingDelay = 5 * second;
/** Chromium counts the WebSockets of the current period and of the previous one. */
const countingPeriod = 120 * second;
/** From this ratio on, the delay can exceed 1 s. */
const minThrottledRatio = 14;

/**
 * Estimates whether Chromium delays new WebSockets, which a script cannot observe. Each waits for a random 1 to 5 s,
 * halved for each unit by which `failures / (successes + 1)` is below 16. Further failures add nothing.
 */
export class ThrottlingEstimator {
  #failureTimes: number[] = [];
  #successTimes: number[] = [];

  /** A WebSocket counts as a failure until it opens. */
  recordAttempt(now: number): void {
    this.#removeExpired(now);
    this.#failureTimes.push(now);
  }

  recordSuccess(now: number): void {
    this.#failureTimes.pop();
    this.#successTimes.push(now);
  }

  isThrottled(now: number): boolean {
    this.#removeExpired(now);
    return this.#failureTimes.length / (this.#successTimes.length + 1) >= minThrottledRatio;
  }

  /** The phase of `countingPeriod` is unknown, so a failure gets the longest lifetime and a success the shortest. */
  #removeExpired(now: number): void {
    this.#failureTimes = this.#failureTimes.filter((time) => now - time < 2 * countingPeriod);
    this.#successTimes = this.#successTimes.filter((time) => now - time < countingPeriod);
  }
}
