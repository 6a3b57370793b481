import { second } from "../clock.js";

/** How long a counter or a ratchet step stays acceptable after a later one has authenticated. P5 needs 5 s. */
export const reorderRetention = 8 * second;
/** Bounds the memory of one track. A track of 1,000 frames a second stays below it. */
const maxGapCount = 4_096;

/** The counters from `start` up to, but excluding, `end`, which a later frame has overtaken. */
interface Gap {
  readonly start: bigint;
  readonly end: bigint;
  readonly expiresAt: number;
}

/** The replay windows of one key generation. */
export type WindowsByTrack = Map<number, ReplayWindow>;

/**
 * Accepts each counter of one track at most once. It stores the missing ranges instead of a bitmap, so it tolerates
 * reordering by a fixed time, whatever the frame rate and however far the counter jumps. It has no #private member,
 * because the Map of a FrameDecryptor may be reactive, and then returns a Proxy of it.
 */
export class ReplayWindow {
  /** One more than the highest counter that authenticated. */
  private next = 0n;
  /** Ascends in both `start` and `expiresAt`. */
  private readonly gaps: Gap[] = [];

  isAcceptable(now: number, counter: bigint): boolean {
    if (counter >= this.next) return true;
    const gap = this.gaps.findLast(({ start }) => start <= counter);
    return gap !== undefined && counter < gap.end && now < gap.expiresAt;
  }

  /** Records that `counter` has authenticated. `isAcceptable` must be true for it. */
  markSeen(now: number, counter: bigint): void {
    const gaps = this.gaps;
    if (counter < this.next) {
      const index = gaps.findLastIndex(({ start }) => start <= counter);
      const parts = gaps.slice(index, index + 1).flatMap((gap) => [
        { ...gap, end: counter },
        { ...gap, start: counter + 1n },
      ]);
      gaps.splice(index, 1, ...parts.filter(({ start, end }) => start < end));
    } else {
      if (counter > this.next) gaps.push({ start: this.next, end: counter, expiresAt: now + reorderRetention });
      this.next = counter + 1n;
    }
    while (gaps[0] && (now >= gaps[0].expiresAt || gaps.length > maxGapCount)) gaps.shift();
  }
}
