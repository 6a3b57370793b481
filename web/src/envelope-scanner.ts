const prefixSize = 5;
const endStreamFlag = 2;

/** Finds the end of a Connect stream. Each of its envelopes has a byte of flags, a 4-byte length and a payload. */
export class EnvelopeScanner {
  readonly #prefix = new DataView(new ArrayBuffer(prefixSize));
  #prefixOffset = 0;
  #remainingSize = 0;
  #isLastEnvelope = false;

  get hasEnded(): boolean {
    return this.#isLastEnvelope && this.#remainingSize === 0;
  }

  scanChunk(chunk: Uint8Array): void {
    for (let offset = 0; offset < chunk.length;) {
      const payloadSize = Math.min(this.#remainingSize, chunk.length - offset);
      this.#remainingSize -= payloadSize;
      offset += payloadSize;
      if (payloadSize > 0) continue;
      this.#prefix.setUint8(this.#prefixOffset++, chunk[offset++] ?? 0);
      if (this.#prefixOffset === prefixSize) {
        this.#isLastEnvelope = (this.#prefix.getUint8(0) & endStreamFlag) !== 0;
        this.#remainingSize = this.#prefix.getUint32(1);
        this.#prefixOffset = 0;
      }
    }
  }
}
