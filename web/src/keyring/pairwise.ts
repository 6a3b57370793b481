// Schedules the cryptography between the own membership and each peer.

import { BytePool, type Bytes } from "../bytes.js";
import type { MembershipId } from "../identity.js";
import { getBatchConcurrency, runBatch } from "../key-workers.js";
import type { KeyOperation, LocalKey, PairwiseJob, PairwiseResult, ReceivedBucket } from "./pairwise-cipher.js";

/** A batch takes up to about 5 ms. A job costs 1, or `agreementCost` if it has a key agreement. */
const maxBatchCost = 96;
const agreementCost = 4;

interface QueuedOperation {
  readonly operation: KeyOperation;
  readonly resolve: (output: Bytes | undefined) => void;
}

/** Encrypts media keys for one peer, and decrypts the peer's. Each of the two keeps the order of its calls. */
export class PairwiseChannel {
  /** Whether the application waits for a key of the peer. It is cleared when one has been decrypted. */
  isUrgent = false;
  bucket: ReceivedBucket | undefined;
  readonly #publicKey: Bytes;
  #sharedSecret: Bytes | undefined;
  #hasStartedDecryption = false;
  #queued: QueuedOperation[] = [];
  /** The operations of the job in flight. One job at a time keeps the order, and the key agreement runs once. */
  #running: QueuedOperation[] | undefined;

  constructor(
    private readonly queue: PairwiseQueue,
    /** Undefined in a lobby without names, where the channel can only agree its key. */
    private peerId: MembershipId | undefined,
    publicKey: Uint8Array,
  ) {
    this.#publicKey = new Uint8Array(publicKey);
  }

  /** Returns this channel, which from then on is that of `peerId`, or undefined if it is another member's. */
  bindPeer(peerId: MembershipId | undefined): this | undefined {
    this.peerId ??= peerId;
    return peerId === undefined || this.peerId === peerId ? this : undefined;
  }

  get isRunning(): boolean {
    return this.#running !== undefined;
  }

  get needsAgreement(): boolean {
    return this.#sharedSecret === undefined;
  }

  /** Whether the next job has the key agreement or the first decryption. A channel has at most two such jobs. */
  get isStarting(): boolean {
    return this.needsAgreement || (!this.#hasStartedDecryption && this.#queued.some(isDecryption));
  }

  /** Starts the key agreement ahead of its first use. */
  prepareKeys(): void {
    if (this.needsAgreement) this.queue.addChannel(this);
  }

  /** Moves the peer's work ahead of that of others, now and until its next key has been decrypted. */
  markUrgent(): void {
    this.isUrgent = true;
    if (this.needsAgreement || this.#queued.length > 0) this.queue.addChannel(this);
  }

  /** Resolves to undefined if the peer's public key is unusable, or a ciphertext does not authenticate. */
  runOperation(operation: KeyOperation): Promise<Bytes | undefined> {
    return new Promise((resolve) => {
      this.#queued.push({ operation, resolve });
      this.queue.addChannel(this);
    });
  }

  /** With `defersEncryption`, the encryptions stay queued for a later job. */
  startJob(pool: BytePool, defersEncryption: boolean): PairwiseJob {
    const queued = this.#queued;
    this.#running = defersEncryption ? queued.filter(isDecryption) : queued;
    this.#queued = defersEncryption ? queued.filter((item) => !isDecryption(item)) : [];
    if (queued.some(isDecryption)) {
      this.#hasStartedDecryption = true;
      this.isUrgent = false;
    }
    return {
      peerId: this.peerId,
      publicKey: this.#sharedSecret ? undefined : pool.copyBytes(this.#publicKey),
      sharedSecret: this.#sharedSecret && pool.copyBytes(this.#sharedSecret),
      bucket: this.bucket,
      operations: this.#running.map(({ operation: { method, kind = "plain", index, input } }) => ({
        method,
        kind,
        index,
        input: pool.copyBytes(input),
      })),
    };
  }

  finishJob({ sharedSecret, bucket, outputs }: PairwiseResult): void {
    this.#sharedSecret ??= sharedSecret?.slice();
    this.bucket = bucket;
    this.#running?.forEach(({ resolve }, index) => resolve(outputs[index]?.slice()));
    this.#running = undefined;
    if (this.#queued.length > 0) this.queue.addChannel(this);
  }
}

const isDecryption = ({ operation }: QueuedOperation) => operation.method === "decrypt";

/**
 * Hands the channels that have work to the key workers in batches: urgent ones, then starting ones, then the others.
 * A joiner's first bundle needs every key agreement anyway, so its encryptions follow the first decryptions.
 */
export class PairwiseQueue {
  readonly #urgentChannels = new Set<PairwiseChannel>();
  readonly #startingChannels = new Set<PairwiseChannel>();
  readonly #otherChannels = new Set<PairwiseChannel>();
  #batchCount = 0;
  #isScheduled = false;
  readonly #idleResolvers: (() => void)[] = [];

  constructor(private readonly local: LocalKey) {}

  addChannel(channel: PairwiseChannel): void {
    if (channel.isRunning) return;
    const channels = channel.isUrgent
      ? this.#urgentChannels
      : channel.isStarting
        ? this.#startingChannels
        : this.#otherChannels;
    if (channels !== this.#otherChannels) this.#otherChannels.delete(channel);
    if (channels === this.#urgentChannels) this.#startingChannels.delete(channel);
    channels.add(channel);
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    queueMicrotask(() => {
      this.#isScheduled = false;
      this.#startBatches();
    });
  }

  /** Resolves once no channel has work. */
  waitUntilIdle(): Promise<void> {
    if (!this.#isScheduled && this.#batchCount === 0) return Promise.resolve();
    return new Promise((resolve) => this.#idleResolvers.push(resolve));
  }

  #startBatches(): void {
    while (this.#batchCount < getBatchConcurrency()) {
      // An urgent batch stays small, so that it returns sooner.
      const source = [this.#urgentChannels, this.#startingChannels, this.#otherChannels].find(({ size }) => size > 0);
      if (!source) break;
      const channels = takeBatch(source);
      void this.#runChannels(channels, source === this.#startingChannels && source.size > 0);
    }
    if (this.#batchCount === 0) for (const resolve of this.#idleResolvers.splice(0)) resolve();
  }

  async #runChannels(channels: PairwiseChannel[], defersEncryption: boolean): Promise<void> {
    this.#batchCount++;
    const pool = new BytePool();
    const results = await runBatch({
      local: this.local,
      jobs: channels.map((channel) => channel.startJob(pool, defersEncryption)),
    });
    this.#batchCount--;
    results.forEach((result, index) => channels[index]?.finishJob(result));
    this.#startBatches();
  }
}

/** Removes and returns the first channels, up to `maxBatchCost`. */
function takeBatch(channels: Set<PairwiseChannel>): PairwiseChannel[] {
  const batch: PairwiseChannel[] = [];
  let cost = 0;
  for (const channel of channels) {
    channels.delete(channel);
    batch.push(channel);
    cost += channel.needsAgreement ? agreementCost : 1;
    if (cost >= maxBatchCost) break;
  }
  return batch;
}
