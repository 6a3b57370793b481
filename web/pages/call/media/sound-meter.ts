const minAudibleAmplitude = 0.02;
/** Bridges the pauses between words. */
const audibleHoldMs = 1_000;

/** Says whether a member's decrypted samples have just had sound. */
export class SoundMeter {
  #audibleAtMs = -Infinity;

  get isAudible(): boolean {
    return performance.now() - this.#audibleAtMs < audibleHoldMs;
  }

  addSamples(samples: Float32Array): void {
    if (samples.some((sample) => Math.abs(sample) > minAudibleAmplitude)) this.#audibleAtMs = performance.now();
  }
}
