import { second } from "./clock.js";

/** The longest round trip of a connected device. */
const maxFrameAge = second;
/** That round trip, and time for the server. */
const maxPromptAnswerDelay = 1.5 * second;
/** The least time between two raises of the level, so that one burst of late frames counts once. */
const raiseInterval = 3.5 * second;
/** How long after the last late frame the level lasts. A path that delivers nothing has an outage. */
const memory = 60 * second;
/** P6: after `outageSilence` without a frame, the server may have lost its power, and have started again. */
const outageSilence = 9 * second;
/** The longest wait from then on, which leaves time for a Join within the server's grace period. */
const outageSpacing = 3 * second;
/** The mean spacing of the dials at each level. The end of each outage raises the level too. */
const meanSpacings = [0, 0, 0, 11 * second, 22 * second];

/**
 * Spaces the dials on a path that keeps delivering frames late, because it loses or queues packets. A dial costs many
 * times the packets of a keep-alive there, and gives no better connection. An outage delivers nothing, and a slow
 * server's frames are recent, so they keep the schedule that P6 and P8 need.
 */
export class CongestionBackoff {
  /** The URLs that were dialled with a spacing. The next dial to any of them waits until `#earliestDialTime`. */
  readonly #dialledUrls = new Set<string>();
  #earliestDialTime = 0;
  #lastDialAt = -Infinity;
  #lastFrameAt = -Infinity;
  /** Counts the late frames since the last prompt answer. */
  #level = 0;
  #raisedAt = -Infinity;

  /** `requestedAt` is when the device sent what the frame answers, if it answers anything. */
  recordFrame(requestedAt: number | undefined, writtenAt: number, now: number): void {
    this.#lastFrameAt = now;
    if (requestedAt !== undefined && now - requestedAt < maxPromptAnswerDelay) {
      this.reset();
    } else if (now - writtenAt > maxFrameAge && now - this.#raisedAt >= raiseInterval) {
      this.#level = now - this.#raisedAt >= memory ? 1 : Math.min(this.#level + 1, meanSpacings.length - 1);
      this.#raisedAt = now;
    }
  }

  /** P8: a URL that has had no dial in the congestion need not wait, since its node may have another path. */
  getEarliestDialTime(url: string): number {
    if (!this.#dialledUrls.has(url)) return 0;
    const outageDialTime = Math.max(this.#lastFrameAt + outageSilence, this.#lastDialAt + outageSpacing);
    return Math.min(this.#earliestDialTime, outageDialTime);
  }

  /** Postpones the next dial. A late frame alone postpones none, since the path may have just returned. */
  recordDial(url: string, now: number): void {
    const mean = now - this.#raisedAt < memory ? (meanSpacings[this.#level] ?? 0) : 0;
    this.#lastDialAt = now;
    if (mean > 0) this.#dialledUrls.add(url);
    this.#earliestDialTime = now + mean * (0.5 + Math.random());
  }

  /** Follows an event after which earlier frames say nothing about the next dial. */
  reset(): void {
    this.#dialledUrls.clear();
    this.#level = 0;
    this.#raisedAt = -Infinity;
  }
}
