// Passes the microphone's samples from the audio thread to the page, in blocks of one Opus frame.

import { captureProcessorName, frameSampleCount } from "./voice-format.js";

// TypeScript has no declarations for the scope of an AudioWorklet.
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;

class CaptureProcessor extends AudioWorkletProcessor {
  readonly #block = new Float32Array(frameSampleCount);
  #sampleCount = 0;
  /** Any message stops the processor. An empty input does not, because `process` can run before one is connected. */
  #isStopped = false;

  constructor() {
    super();
    this.port.onmessage = () => (this.#isStopped = true);
  }

  process([input]: Float32Array[][]): boolean {
    for (const sample of input?.[0] ?? []) {
      this.#block[this.#sampleCount++] = sample;
      if (this.#sampleCount < frameSampleCount) continue;
      this.port.postMessage(this.#block);
      this.#sampleCount = 0;
    }
    return !this.#isStopped;
  }
}

registerProcessor(captureProcessorName, CaptureProcessor);
