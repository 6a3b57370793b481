import type { Bytes } from "@rollcall/client";
import { SoundMeter } from "./sound-meter.js";
import { opusFormat } from "./voice-format.js";

/** Playback starts this long after the first packet, which absorbs as much jitter. */
const jitterBufferSeconds = 0.15;
/** Packets that would play later than this are dropped, so that a stall adds no lasting delay. */
const maxDelaySeconds = 0.6;

/** Plays the Opus packets of one sender. */
export class VoicePlayer {
  receivedAtMs = performance.now();
  readonly #decoder = new AudioDecoder({ output: (samples) => this.#playSamples(samples), error: console.warn });
  /** On the clock of the AudioContext. */
  #queueEndSeconds = 0;
  readonly #meter = new SoundMeter();

  constructor(private readonly context: AudioContext) {
    this.#decoder.configure(opusFormat);
  }

  get isAudible(): boolean {
    return this.#meter.isAudible;
  }

  /** A malformed packet closes the decoder. */
  get isClosed(): boolean {
    return this.#decoder.state === "closed";
  }

  addPacket(data: Bytes): void {
    this.receivedAtMs = performance.now();
    if (!this.isClosed) this.#decoder.decode(new EncodedAudioChunk({ type: "key", timestamp: 0, data }));
  }

  close(): void {
    if (!this.isClosed) this.#decoder.close();
  }

  #playSamples(samples: AudioData): void {
    const { context } = this;
    const buffer = context.createBuffer(1, samples.numberOfFrames, samples.sampleRate);
    const channel = buffer.getChannelData(0);
    samples.copyTo(channel, { planeIndex: 0, format: "f32-planar" });
    samples.close();
    if (context.state !== "running" || this.#queueEndSeconds > context.currentTime + maxDelaySeconds) return;
    if (this.#queueEndSeconds <= context.currentTime) this.#queueEndSeconds = context.currentTime + jitterBufferSeconds;
    const source = new AudioBufferSourceNode(context, { buffer });
    source.connect(context.destination);
    source.start(this.#queueEndSeconds);
    this.#queueEndSeconds += buffer.duration;
    this.#meter.addSamples(channel);
  }
}
