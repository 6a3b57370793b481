// The worker's side of one RTP sender or receiver.

import { type Bytes, concatBytes } from "../bytes.js";
import { FrameError } from "../errors.js";
import { Deferred } from "../events.js";
import { type ExportedKey, FrameDecryptor, FrameEncryptor, parseFrameHeader } from "../exported-key.js";
import { getGeneration } from "../keyring/media-key.js";
import { findLayout, type FrameLayout } from "./codecs.js";
import type { PageMessage, TransformOptions, WorkerMessage } from "./messages.js";

/** A frame waits this long for its key, since losing a key frame costs more. The frames behind it wait too. */
const keyTimeoutMs = 500;
/** The least time between two reports of a missing key. */
const reportIntervalMs = 200;
const maxSframeHeaderSize = 17;

export class FrameTransform {
  readonly #layouts = new Map<number | undefined, FrameLayout | undefined>();
  #codecAnswer = new Deferred<FrameLayout | undefined>();
  /** Resumes the frame that waits for a key, if one does. */
  #wakeFrame: (() => void) | undefined;
  /** Whether a wait for a key has timed out, and no frame has passed since. */
  #hasTimedOut = false;
  #reportedAtMs = -Infinity;
  #encryptor: FrameEncryptor | undefined;
  #sender: string | undefined;
  /** A decryptor outlives a withdrawal of its key, so that the key's return does not reset its replay window. */
  readonly #decryptors = new Map<number, FrameDecryptor>();
  #usableGenerations = new Set<number>();

  constructor(private readonly options: TransformOptions) {
    options.port.onmessage = ({ data }: MessageEvent<PageMessage>) => this.#handleMessage(data);
  }

  /** Returns the frame to pass on, or undefined to drop it. Each call must wait for the previous one. */
  async transformFrame(data: Bytes, payloadType: number | undefined): Promise<Bytes | undefined> {
    const layout = await this.#fetchLayout(payloadType);
    if (!layout) return undefined;
    try {
      const { header, payload } = layout.splitFrame(data);
      const result =
        this.options.direction === "encrypt"
          ? layout.encodeCiphertext(await this.#encryptPayload(payload, header))
          : await this.#decryptPayload(layout.decodeCiphertext(payload), header);
      this.#hasTimedOut = false;
      return concatBytes(header, result);
    } catch (error) {
      if (error instanceof FrameError) return undefined;
      throw error;
    }
  }

  async #encryptPayload(payload: Bytes, header: Bytes): Promise<Bytes> {
    const encryptor = await this.#waitForKey(() => this.#encryptor);
    const ciphertext = await encryptor?.encrypt(payload, header);
    if (!ciphertext || encryptor !== this.#encryptor) throw new FrameError("muted");
    return ciphertext;
  }

  async #decryptPayload(ciphertext: Bytes, header: Bytes): Promise<Bytes> {
    const generation = getGeneration(parseFrameHeader(ciphertext).keyIndex);
    const findDecryptor = () =>
      this.#usableGenerations.has(generation) ? this.#decryptors.get(generation) : undefined;
    if (!findDecryptor() && performance.now() >= this.#reportedAtMs + reportIntervalMs) {
      this.#reportedAtMs = performance.now();
      this.#postMessage({ type: "missingKey", data: ciphertext.slice(0, maxSframeHeaderSize) });
    }
    const decryptor = await this.#waitForKey(findDecryptor);
    if (!decryptor) throw new FrameError("missing-key");
    return decryptor.decrypt(ciphertext, header);
  }

  async #waitForKey<Cipher>(findCipher: () => Cipher | undefined): Promise<Cipher | undefined> {
    if (!this.#mustWait(findCipher)) return findCipher();
    const timer = setTimeout(() => {
      this.#hasTimedOut = true;
      this.#wakeFrame?.();
    }, keyTimeoutMs);
    while (this.#mustWait(findCipher)) await new Promise<void>((resolve) => (this.#wakeFrame = resolve));
    clearTimeout(timer);
    return findCipher();
  }

  #mustWait(findCipher: () => unknown): boolean {
    return !this.#hasTimedOut && findCipher() === undefined;
  }

  /** Only the page can read the negotiated codecs with their parameters. */
  async #fetchLayout(payloadType: number | undefined): Promise<FrameLayout | undefined> {
    if (!this.#layouts.has(payloadType)) {
      this.#codecAnswer = new Deferred();
      this.#postMessage({ type: "codecRequest", payloadType });
      this.#layouts.set(payloadType, await this.#codecAnswer.promise);
    }
    return this.#layouts.get(payloadType);
  }

  #handleMessage(message: PageMessage): void {
    if (message.type === "codec") {
      const layout = message.codec && findLayout(message.codec);
      this.#codecAnswer.resolve(layout instanceof Error ? undefined : layout);
      return;
    }
    if (message.type === "receiverKeys") this.#setReceiverKeys(message.keys);
    else if (message.key && this.#encryptor) this.#encryptor.updateKey(message.key);
    else this.#encryptor = message.key && new FrameEncryptor(message.key);
    this.#wakeFrame?.();
  }

  #setReceiverKeys(keys: readonly ExportedKey[]): void {
    this.#usableGenerations = new Set(keys.map(({ index }) => getGeneration(index)));
    if (!keys[0]) return;
    const oldestGeneration = Math.min(...this.#usableGenerations);
    for (const generation of this.#decryptors.keys()) {
      if (generation < oldestGeneration || keys[0].sender !== this.#sender) this.#decryptors.delete(generation);
    }
    this.#sender = keys[0].sender;
    for (const key of keys) {
      const decryptor = this.#decryptors.get(getGeneration(key.index));
      if (decryptor) decryptor.updateValidity(key);
      else this.#decryptors.set(getGeneration(key.index), new FrameDecryptor(key));
    }
  }

  #postMessage(message: WorkerMessage): void {
    this.options.port.postMessage(message);
  }
}
