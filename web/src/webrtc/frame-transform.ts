// The worker's side of one RTP sender or receiver.

import { type Bytes, concatBytes, emptyBytes } from "../bytes.js";
import { FrameError } from "../errors.js";
import { Deferred } from "../events.js";
import type { ExportedKey } from "../exported-key.js";
import type { HeldFrames } from "../held-frames.js";
import { getGeneration } from "../keyring/media-key.js";
import type { CallWindows } from "./call-windows.js";
import { findLayout, type FrameLayout } from "./codecs.js";
import { type Decryptor, type Encryptor, sframeFormat } from "./frame-format.js";
import type { PageMessage, TransformOptions, WorkerMessage } from "./messages.js";

/** An outgoing frame waits this long for its key, since losing a key frame costs more. The frames behind it wait too. */
const keyTimeoutMs = 500;
/** The least time between two reports of a missing key. */
const reportIntervalMs = 200;

export class FrameTransform {
  readonly #layouts = new Map<number | undefined, FrameLayout | undefined>();
  #codecAnswer = new Deferred<FrameLayout | undefined>();
  #trackAnswer = new Deferred<boolean>();
  /** The tracks of `#sender` that the page has granted. */
  #grantedTracks = new Set<number>();
  /** Resumes the outgoing frame that waits for a key, if one does. */
  #wakeFrame: (() => void) | undefined;
  /** Whether a wait for a key has timed out, and no frame has passed since. */
  #hasTimedOut = false;
  #reportedAtMs = -Infinity;
  /** Identifies the present period in which sending is allowed. It is undefined between two periods. */
  #sendingPeriod: object | undefined;
  /** Settles when the last outgoing frame has passed or failed. */
  #lastEncryption: Promise<unknown> = Promise.resolve();
  #encryptor: Encryptor | undefined;
  #sender: string | undefined;
  /** Whether the sender has no right to send. */
  #isForbidden = false;
  /** The keys of `#sender`, by generation. */
  #decryptors = new Map<number, Decryptor>();

  constructor(
    private readonly options: TransformOptions,
    private readonly windows: CallWindows,
    private readonly heldFrames: HeldFrames<FrameTransform, Bytes | undefined>,
    private readonly format = sframeFormat,
  ) {
    if (!options.isMuted) this.#sendingPeriod = {};
    options.port.onmessage = ({ data }: MessageEvent<PageMessage>) => this.#handleMessage(data);
  }

  /**
   * Returns the frame to pass on, or undefined to drop it. Call it as each frame arrives, without waiting for the previous
   * one. Outgoing frames settle in order. An incoming one may be held until its key arrives.
   */
  async transformFrame(data: Bytes, payloadType: number | undefined): Promise<Bytes | undefined> {
    try {
      if (this.options.direction === "encrypt") return await this.#encryptFrame(data, payloadType);
      const trailer = this.options.injectedTrailer ?? emptyBytes;
      if (trailer.length > 0 && trailer.every((byte, index) => data.at(index - trailer.length) === byte))
        return undefined;
      return await this.heldFrames.addFrame(this, data.length, () => this.#convertFrame(data, payloadType));
    } catch (error) {
      if (error instanceof FrameError) return undefined;
      throw error;
    }
  }

  async #encryptFrame(data: Bytes, payloadType: number | undefined): Promise<Bytes | undefined> {
    const period = this.#sendingPeriod;
    if (!period) return undefined;
    const isCurrent = () => period === this.#sendingPeriod;
    const encryption = this.#lastEncryption.then(() =>
      isCurrent() ? this.#convertFrame(data, payloadType) : undefined,
    );
    this.#lastEncryption = encryption.catch(() => undefined);
    const frame = await encryption;
    return isCurrent() ? frame : undefined;
  }

  async #convertFrame(data: Bytes, payloadType: number | undefined): Promise<Bytes | undefined> {
    const layout = await this.#fetchLayout(payloadType);
    if (!layout) return undefined;
    const { header, payload } = layout.splitFrame(data);
    const result =
      this.options.direction === "encrypt"
        ? layout.encodeCiphertext(await this.#encryptPayload(payload, header))
        : await this.#decryptPayload(layout.decodeCiphertext(payload), header);
    this.#hasTimedOut = false;
    return concatBytes(header, result);
  }

  async #encryptPayload(payload: Bytes, header: Bytes): Promise<Bytes> {
    const encryptor = await this.#waitForEncryptor();
    const ciphertext = await encryptor?.encrypt(payload, header);
    if (!ciphertext || encryptor !== this.#encryptor) throw new FrameError("muted");
    return ciphertext;
  }

  async #decryptPayload(ciphertext: Bytes, header: Bytes): Promise<Bytes> {
    if (this.#isForbidden) throw new FrameError("not-permitted");
    const decryptor = this.format.findDecryptor(ciphertext, this.#decryptors);
    if (!decryptor && performance.now() >= this.#reportedAtMs + reportIntervalMs) {
      this.#reportedAtMs = performance.now();
      this.#postMessage({ type: "missingKey", data: this.format.createKeyRequest(ciphertext) });
    }
    const [sender, grantedTracks] = [this.#sender, this.#grantedTracks];
    if (!decryptor || !sender) throw new FrameError("missing-key");
    const plaintext = await decryptor.decrypt(ciphertext, header);
    const track = this.format.getTrack?.(ciphertext);
    if (track === undefined || grantedTracks.has(track)) return plaintext;
    this.#trackAnswer = new Deferred();
    this.#postMessage({ type: "trackClaim", sender, track });
    if (!(await this.#trackAnswer.promise)) throw new FrameError("replay");
    grantedTracks.add(track);
    return plaintext;
  }

  async #waitForEncryptor(): Promise<Encryptor | undefined> {
    const mustWait = () => !this.#hasTimedOut && !this.#encryptor;
    if (!mustWait()) return this.#encryptor;
    const timer = setTimeout(() => {
      this.#hasTimedOut = true;
      this.#wakeFrame?.();
    }, keyTimeoutMs);
    while (mustWait()) await new Promise<void>((resolve) => (this.#wakeFrame = resolve));
    clearTimeout(timer);
    return this.#encryptor;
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
      const layout = message.codec && findLayout(message.codec, this.format.layouts);
      this.#codecAnswer.resolve(layout instanceof Error ? undefined : layout);
      return;
    }
    if (message.type === "receiverKeys") this.#isForbidden = message.isForbidden ?? false;
    if (message.type === "track") this.#trackAnswer.resolve(message.isGranted);
    else if (message.type === "sending") this.#sendingPeriod = message.isAllowed ? {} : undefined;
    else if (message.type === "receiverKeys") this.#setReceiverKeys(message.keys);
    else if (message.key && this.#encryptor) this.#encryptor.updateKey(message.key);
    else this.#encryptor = message.key && this.format.createEncryptor(message.key);
    this.#wakeFrame?.();
  }

  /** Replaces all keys, so a key that `keys` omits is erased. */
  #setReceiverKeys(keys: readonly ExportedKey[]): void {
    const sender = keys[0]?.sender;
    const previousDecryptors = sender === this.#sender ? this.#decryptors : undefined;
    if (sender !== this.#sender) this.#grantedTracks = new Set();
    this.#sender = sender;
    this.#decryptors = new Map();
    for (const key of keys) {
      const generation = getGeneration(key.index);
      const decryptor =
        previousDecryptors?.get(generation) ??
        this.format.createDecryptor(key, this.windows.getHistory(key.sender, generation));
      decryptor.updateValidity(key);
      this.#decryptors.set(generation, decryptor);
    }
    if (sender) this.windows.pruneGenerations(sender, Math.min(...this.#decryptors.keys()));
    this.heldFrames.retryFrames(this);
  }

  #postMessage(message: WorkerMessage): void {
    this.options.port.postMessage(message);
  }
}
