import { second } from "./clock.js";

const baseTimeout = 2.5 * second;
/** Bounds what the pace and the backoff add. P6: it leaves 1 s of a restarted server's 5 s. */
const maxTimeout = 4 * second;
/** Applies until the connection has the roster, which can be large. */
const rosterTimeout = 10 * second;
/** How long a connection that replaced a silent one has a longer timeout. Each handshake adds to a loss of packets. */
const backoffDuration = 30 * second;
/** A smaller frame arrives within `baseTimeout` on the slowest link. */
const largeFrameSize = 4_096;
const minBytesPerSecond = 2_000;
const maxDoublingCount = 4;
/** Bounds what a transfer time adds on a link that is not known to be slow. P8: a device leaves a hung node within 10 s. */
const maxFailoverTimeout = 5 * second;

/**
 * Decides how long a connection may be silent. A script sees no bytes until a whole frame has arrived, so on a slow
 * link a large frame looks like silence. The timeout therefore includes twice the transfer time of the last large
 * frame, and doubles for each connection in a row that was replaced before it had shown that it keeps up.
 * One slow frame may have been a stall, so the transfer time counts in full only after a replacement, and for as long
 * as large frames follow each other. The replacement asks for fragments, which make the transfer time irrelevant.
 */
export class SilencePolicy {
  #pace = 0;
  #transferTime = 0;
  #replacementCount = 0;
  #backoff = 0;
  #replacedAt = -Infinity;
  /** Until then, the link counts as slow. */
  #slowUntil = -Infinity;

  getTimeout(now: number, needsRoster: boolean): number {
    const backoff = now < this.#replacedAt + backoffDuration ? this.#backoff : 0;
    const timeout = needsRoster
      ? rosterTimeout * 2 ** Math.min(this.#replacementCount, maxDoublingCount)
      : Math.min(baseTimeout + 2 * this.#pace + backoff, maxTimeout) *
        2 ** Math.min(Math.max(this.#replacementCount - 1, 0), maxDoublingCount);
    const limit = needsRoster || this.isLinkSlow(now) ? Infinity : Math.max(timeout, maxFailoverTimeout);
    return Math.min(timeout + 2 * this.#transferTime, limit);
  }

  /** Returns whether a frame is older than its transfer on the slowest link and a keep-alive's timeout can explain. */
  isFrameStale(now: number, frame: { size: number; writtenAt: number }): boolean {
    return now - frame.writtenAt > maxTimeout + (frame.size / minBytesPerSecond) * second;
  }

  isLinkSlow(now: number): boolean {
    return now < this.#slowUntil;
  }

  /** Call it while large frames arrive as fragments. */
  forgetTransferTime(): void {
    this.#transferTime = 0;
  }

  /** A new connection has replaced a silent one. */
  observeReplacement(now: number): void {
    this.#replacementCount++;
    this.#replacedAt = now;
    this.#slowUntil = now + backoffDuration;
    this.#backoff = (maxTimeout - baseTimeout) * (1 - Math.random() / 2);
  }

  observeFrame(now: number, frame: { size: number; writtenAt: number; pace: number; followsRoster: boolean }): void {
    const isLarge = frame.size >= largeFrameSize;
    this.#pace = frame.pace;
    if (isLarge) this.#transferTime = Math.min(now - frame.writtenAt, (frame.size / minBytesPerSecond) * second);
    if (isLarge && frame.writtenAt < this.#slowUntil) this.#slowUntil = now + backoffDuration;
    if (isLarge || (frame.followsRoster && now >= this.#replacedAt + baseTimeout)) this.#replacementCount = 0;
  }
}
