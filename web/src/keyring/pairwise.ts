// Schedules the cryptography between the own membership and each peer.

import type { Bytes } from "../bytes.js";
import type { MembershipId } from "../identity.js";
import { getBatchConcurrency, runBatch } from "../key-workers.js";
import type { KeyOperation, LocalKey, PairwiseJob, PairwiseResult, ReceivedBucket } from "./pairwise-cipher.js";

/** A batch takes about 5 ms if each channel needs a key agreement. */
const channelsPerBatch = 24;

/** Encrypts media keys for one peer, and decrypts the peer's, in the order of the calls. */
export class PairwiseChannel {
  /** Whether the application waits for a key of the peer. It is cleared when one has been decrypted. */
  isUrgent = false;
  /** Whether a job is in flight. One at a time keeps the order, and the key agreement runs once. */
  isRunning = false;
  bucket: ReceivedBucket | undefined;
  readonly #publicKey: Bytes;
  #keys: Bytes | undefined;
  #sharedSecret: Bytes | undefined;
  readonly #operations: KeyOperation[] = [];
  /** One resolver for each operation of the job in flight, followed by one for each of `#operations`. */
  readonly #resolvers: ((output: Bytes | undefined) => void)[] = [];

  constructor(
    private readonly queue: PairwiseQueue,
    /** Undefined in a lobby without names, where the channel can only prepare its keys. */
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

  /** Starts the key agreement ahead of its first use. */
  prepareKeys(): void {
    if (!this.#keys && (this.peerId !== undefined || !this.#sharedSecret)) this.queue.addChannel(this);
  }

  /** Moves the peer's work ahead of that of others, now and until its next key has been decrypted. */
  markUrgent(): void {
    this.isUrgent = true;
    if (!this.#keys || this.#operations.length > 0) this.queue.addChannel(this);
  }

  /** Resolves to undefined if the peer's public key is unusable, or a ciphertext does not authenticate. */
  runOperation(operation: KeyOperation): Promise<Bytes | undefined> {
    this.#operations.push(operation);
    this.queue.addChannel(this);
    return new Promise((resolve) => this.#resolvers.push(resolve));
  }

  startJob(): PairwiseJob {
    const operations = this.#operations.splice(0);
    this.isRunning = true;
    this.isUrgent &&= !operations.some(({ method }) => method === "decrypt");
    const { peerId, bucket } = this;
    return {
      peerId,
      publicKey: this.#publicKey,
      sharedSecret: this.#sharedSecret,
      keys: this.#keys,
      bucket,
      operations,
    };
  }

  finishJob({ keys, sharedSecret, bucket, outputs }: PairwiseResult): void {
    this.#keys = keys;
    this.#sharedSecret = sharedSecret;
    this.bucket = bucket;
    this.isRunning = false;
    for (const output of outputs) this.#resolvers.shift()?.(output);
    if (this.#operations.length > 0) this.queue.addChannel(this);
  }
}

/** Hands the channels that have work to the key workers in batches, urgent ones first. */
export class PairwiseQueue {
  readonly #urgentChannels = new Set<PairwiseChannel>();
  readonly #otherChannels = new Set<PairwiseChannel>();
  #batchCount = 0;
  #isScheduled = false;
  readonly #idleResolvers: (() => void)[] = [];

  constructor(private readonly local: LocalKey) {}

  addChannel(channel: PairwiseChannel): void {
    if (channel.isRunning) return;
    if (channel.isUrgent) this.#otherChannels.delete(channel);
    (channel.isUrgent ? this.#urgentChannels : this.#otherChannels).add(channel);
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
    while (this.#urgentChannels.size + this.#otherChannels.size > 0 && this.#batchCount < getBatchConcurrency()) {
      const channels = takeItems(this.#urgentChannels, channelsPerBatch);
      // An urgent batch stays small, so that it returns sooner.
      void this.#runChannels(channels.length > 0 ? channels : takeItems(this.#otherChannels, channelsPerBatch));
    }
    if (this.#batchCount === 0) for (const resolve of this.#idleResolvers.splice(0)) resolve();
  }

  async #runChannels(channels: PairwiseChannel[]): Promise<void> {
    this.#batchCount++;
    const results = await runBatch({ local: this.local, jobs: channels.map((channel) => channel.startJob()) });
    this.#batchCount--;
    results.forEach((result, index) => channels[index]?.finishJob(result));
    this.#startBatches();
  }
}

/** Removes and returns the first `maxCount` items. */
function takeItems<Item>(items: Set<Item>, maxCount: number): Item[] {
  const taken: Item[] = [];
  for (const item of items) {
    items.delete(item);
    taken.push(item);
    if (taken.length === maxCount) break;
  }
  return taken;
}
