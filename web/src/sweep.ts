import { second } from "./clock.js";

/** P6: the longest time for which a call without a connection leaves a URL without a dial. */
const sweepInterval = 5 * second;
/** The least time between a dial and the next one of the sweep. The most URLs that a server can add fit `sweepInterval`. */
const sweepSpacing = 0.1 * second;
/** The longest connection after which the same outage continues. A node that cannot serve closes its connection sooner. */
const maxPauseDuration = 2 * second;

/**
 * Bounds the time until a working node is dialled, however many others refuse or hang. An overloaded node looks like a
 * hung one, so it asks for each dial as late as that bound allows. See journal/decisions/failures/dial-sweep.md.
 */
export class Sweep {
  /** The beginning of the outage, or the end of a long retry hint. */
  startedAt = -Infinity;
  readonly #dialTimes = new Map<string, number>();
  /** Since when the call has a connection, or Infinity. */
  #pausedAt = -Infinity;

  pause(now: number): void {
    this.#pausedAt = Math.min(this.#pausedAt, now);
  }

  /** Begins a new outage unless the pause was short. */
  resume(now: number): void {
    if (this.#pausedAt < now - maxPauseDuration) {
      this.startedAt = Math.max(this.startedAt, now);
      this.#dialTimes.clear();
    }
    this.#pausedAt = Infinity;
  }

  recordDial(url: string, now: number): void {
    this.#dialTimes.set(url, now);
  }

  /** Returns the URL that is due first, and the latest time for its dial that leaves time for the other `urls`. */
  findNextDial(urls: readonly string[]): { url: string | undefined; at: number } {
    const getDueTime = (url: string) => Math.max(this.#dialTimes.get(url) ?? -Infinity, this.startedAt) + sweepInterval;
    const sorted = [...urls].sort((left, right) => getDueTime(left) - getDueTime(right));
    const at = Math.min(...sorted.map((url, index) => getDueTime(url) - index * sweepSpacing));
    return { url: sorted[0], at: Math.max(at, Math.max(...this.#dialTimes.values()) + sweepSpacing) };
  }
}
