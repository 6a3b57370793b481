const chunkSize = 4_096;

/** Detects the replays of a format without frame counters, by 48 bits of each frame's tag. It takes 8 bytes a frame. */
export class SeenTags {
  readonly #recent = new Set<number>();
  readonly #sortedChunks: Float64Array[] = [];

  /** Records the authentication tag `tag`, and returns whether it is new. */
  addTag(tag: Uint8Array): boolean {
    const value = tag.subarray(0, 6).reduce((sum, byte) => 256 * sum + byte, 0);
    if (this.#recent.has(value) || this.#sortedChunks.some((chunk) => hasValue(chunk, value))) return false;
    if (this.#recent.add(value).size === chunkSize) {
      this.#sortedChunks.push(Float64Array.from(this.#recent).sort());
      this.#recent.clear();
    }
    return true;
  }
}

function hasValue(sorted: Float64Array, value: number): boolean {
  let [start, end] = [0, sorted.length];
  while (start < end) {
    const middle = (start + end) >> 1;
    if ((sorted[middle] ?? Infinity) < value) start = middle + 1;
    else end = middle;
  }
  return sorted[start] === value;
}
