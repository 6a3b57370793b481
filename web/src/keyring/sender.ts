import { type Bytes, decodeInteger } from "../bytes.js";
import { millisecond, second } from "../clock.js";
import { FrameError } from "../errors.js";
import { acceptsBuckets, type BucketPlan, BucketTable, chooseBucketSize, seedSize } from "./buckets.js";
import { createKeyIndex, getStep, MediaKey, secretSize, sequenceLimit, trackCount } from "./media-key.js";
import { deriveSeededSecret } from "./pairwise-cipher.js";
import {
  getEarlySwitchTime,
  getRotationTime,
  getSlack,
  getSwitchDeadline,
  getSwitchTime,
  getValidUntil,
  isPendingDelivered,
  keepAliveAge,
  type SenderState,
  smallCallSize,
} from "./policy.js";
import { Generation, keyValidity, type Origin, type Peer, type PeerTable } from "./state.js";

/** A joiner can read frames sent up to this long before it joined. */
const ratchetInterval = second;
/** From this step on, a generation is frozen, so it stays within the receivers' look-ahead. */
const lastUnfrozenStep = 127;
/** The time that a receiver has to pass an acknowledged key to an engine that cannot hold frames. */
const installationAllowance = 500 * millisecond;
/** A larger call asks for urgent delivery reports only after a moderator's removal. */
const maxReportingCallSize = 1_024;

/** A decision to send a key. Its recipients already count as holders. */
export interface BundlePlan {
  readonly key: MediaKey;
  /** Set if the generation was just drawn in a large call. */
  readonly bucketPlan?: BucketPlan | undefined;
  /** The recipients of plain records. */
  readonly recipients: readonly { readonly handle: number; readonly peer: Peer }[];
  readonly reportId: number;
  readonly canDeferReport: boolean;
  readonly slackMs: number;
}

export interface Departure {
  /** The last confirmation that covered the member, or 0. */
  readonly confirmedAt: number;
  /** The latest time at which the member can be assumed to have been in the call. */
  readonly limit: number;
  readonly isModerated: boolean;
  /** Only its entry has expired, or a snapshot has omitted it. */
  readonly mayReturn?: boolean | undefined;
}

export interface SenderEffects {
  readonly bundles: BundlePlan[];
  readonly needsKeepAlive: boolean;
  readonly wakeAt: number;
}

/** The own membership's keys. Every method is synchronous. */
export class Sender implements SenderState {
  current: Generation | undefined;
  /**
   * In a call of few senders, a pending generation that a ban has replaced. It still becomes current at its early
   * switch time, unless its successor does so first.
   */
  interim: Generation | undefined;
  pending: Generation | undefined;
  hasStaleJoiner = false;
  readonly buckets: BucketTable;
  /**
   * The generation that the present poll has drawn from `seed`. No later bundle uses the seed, so no key and nonce
   * encrypt two plaintexts, and no joiner gets step 0.
   */
  #drawn: { readonly generation: Generation; readonly seed: Bytes; readonly bucketSize: number } | undefined;
  #lastGenerationNumber = 0;
  #lastReportId = 0;
  #keepAliveAskedAt = 0;
  #isStepLimited = false;

  constructor(
    readonly table: PeerTable,
    private readonly drawRandomBytes: (size: number) => Bytes,
  ) {
    this.buckets = new BucketTable(drawRandomBytes);
  }

  /** Makes sure that no key index of `draft` is used again under the same pairwise key. */
  continueNumbering(draft: Sender): void {
    this.#lastGenerationNumber = draft.#lastGenerationNumber;
    this.#lastReportId = draft.#lastReportId;
  }

  listGenerations(): Generation[] {
    return [this.current, this.interim, this.pending].filter((generation) => generation !== undefined);
  }

  hasValidKey(now: number): boolean {
    return this.listGenerations().some((generation) => now < generation.validUntil);
  }

  /**
   * Returns the generation to encrypt with now and the first of `count` counters, or throws the FrameError
   * "muted". It is the only source of counters, so no nonce repeats.
   */
  reserveCounters(now: number, track: number, count: bigint): { generation: Generation; firstCounter: bigint } {
    if (!Number.isInteger(track) || track < 0 || track >= trackCount) {
      throw new RangeError(`track is ${track}, expected an integer from 0 to ${trackCount - 1}`);
    }
    if (now >= getSwitchDeadline(this)) this.#switchGeneration();
    const generation = this.current;
    const sequence = generation?.sequences.get(track) ?? 0n;
    if (!generation || now >= generation.validUntil || sequence + count > sequenceLimit) throw new FrameError("muted");
    // Freezing at half of the counters leaves time to switch to a successor before they run out.
    if (sequence >= sequenceLimit / 2n) generation.freeze(now);
    generation.stepUsedAt ??= now;
    generation.sequences.set(track, sequence + count);
    return { generation, firstCounter: BigInt(track) * sequenceLimit + sequence };
  }

  /** Freezes a current generation that has ratcheted, so that it ends before it can reach the step `stepCount`. */
  limitSteps(now: number, stepCount: number): void {
    this.#isStepLimited = true;
    const step = getStep(this.current?.key.index ?? 0n);
    if (step > 0) this.current?.freeze(now + (stepCount - step) * ratchetInterval - keyValidity);
  }

  /** Freezes the generations that `peer` holds, as of its last confirmation. */
  revokeHolder(now: number, peer: Peer, departure: Departure): void {
    for (const generation of this.listGenerations()) {
      const wasHolder = generation.removeHolder(peer);
      if (!wasHolder) continue;
      const confirmedAt = Math.max(generation.confirmedAt, peer.origin.confirmedAt, departure.confirmedAt);
      generation.freeze(Math.min(confirmedAt, departure.limit));
      if (departure.isModerated) generation.moderatedAt ??= now;
      generation.firstDepartureAt = Math.min(generation.firstDepartureAt, now);
      generation.lastDepartureAt = now;
      generation.departedCount++;
    }
  }

  /** Extends each generation to the oldest confirmation among its holders and the own origin. */
  extendValidity(): void {
    for (const generation of this.listGenerations()) {
      const times = Array.from(generation.holdersByOrigin.keys(), (origin) => origin.confirmedAt);
      const oldestTime = Math.min(this.table.self?.origin.confirmedAt ?? 0, ...times);
      generation.confirmedAt = Math.max(generation.confirmedAt, oldestTime);
    }
  }

  poll(now: number): SenderEffects {
    if (this.#isStepLimited && this.pending) {
      this.pending.installedAt = isPendingDelivered(this) ? this.pending.installedAt || now + installationAllowance : 0;
    }
    const bundles: BundlePlan[] = [];
    // A second round follows if the first finds that all members have the pending key already.
    do {
      this.#advanceGenerations(now);
      bundles.push(...this.#planBundles(now));
    } while (now >= getSwitchTime(this, now));
    const needsKeepAlive = now >= this.#getKeepAliveTime(now);
    if (needsKeepAlive) {
      this.#keepAliveAskedAt = now;
      this.hasStaleJoiner = false;
    }
    const times = [
      getSwitchTime(this, now),
      getEarlySwitchTime(this, this.interim, now),
      getRotationTime(this, now),
      this.#getKeepAliveTime(now),
      getValidUntil(this.current),
    ];
    return { bundles, needsKeepAlive, wakeAt: Math.min(...times.filter((time) => time > now)) };
  }

  #advanceGenerations(now: number): void {
    if (now >= getEarlySwitchTime(this, this.interim, now)) [this.current, this.interim] = [this.interim, undefined];
    if (now >= getSwitchTime(this, now)) this.#switchGeneration();
    if (now < getRotationTime(this, now)) return;
    this.#rotateGeneration(now);
    if (now >= getSwitchTime(this, now)) this.#switchGeneration();
  }

  #rotateGeneration(now: number): void {
    const random = this.drawRandomBytes(secretSize + 2);
    const { self, peersById } = this.table;
    const index = createKeyIndex(++this.#lastGenerationNumber);
    const seed = self && acceptsBuckets(self) && peersById.size > smallCallSize && random.slice(0, seedSize);
    const secret = seed ? deriveSeededSecret(seed, self.idBytes, index) : Promise.resolve(random.slice(0, secretSize));
    const key = new MediaKey(index, secret);
    const jitter = Number(decodeInteger(random.subarray(secretSize)));
    const generation = new Generation(key, now, this.table.self?.origin.confirmedAt ?? 0, jitter);
    if (this.current) {
      if (!this.interim && this.current.departedCount > 0 && getEarlySwitchTime(this, this.pending, now) < Infinity) {
        this.interim = this.pending;
        this.interim?.freeze(now);
        this.#oweFormerPending();
      }
      this.current.freeze(now);
      const isModerated = (this.pending ?? this.current).moderatedAt !== undefined;
      generation.needsUrgentReports = this.table.peersById.size <= maxReportingCallSize || isModerated;
      if (!generation.needsUrgentReports) generation.slack = getSlack(this.table, this.current, now);
    }
    const bucketSize = chooseBucketSize(peersById.size, (this.pending ?? this.current)?.departedCount);
    if (seed) this.#drawn = { generation, seed, bucketSize };
    else this.buckets.dissolveAll();
    this.pending = generation;
    for (const origin of this.table.origins.values()) {
      if (origin.owed === "none") origin.owed = "pending";
      origin.isReportAwaited = true;
      origin.awaitedReportId = 0;
    }
  }

  #switchGeneration(): void {
    this.current = this.pending;
    this.interim = this.pending = undefined;
    this.#oweFormerPending();
  }

  /** Keeps a generation owed to the origins that lack it, although it is no longer the pending one. */
  #oweFormerPending(): void {
    for (const origin of this.table.origins.values()) if (origin.owed === "pending") origin.owed = "both";
  }

  #planBundles(now: number): BundlePlan[] {
    // A key for a member of a stale origin would move `validUntil` into the past.
    const origins = [...this.table.origins.values()].filter((origin) => origin.isFresh(now));
    const recipients = this.#listRecipients(origins);
    // In a large call, a report for each sender's key to a joiner would double the cost of a join.
    const needsReports =
      this.table.peersById.size <= smallCallSize || recipients.some((peer) => peer.origin.owed !== "none");
    const drawReportId = () => (needsReports ? ++this.#lastReportId : 0);
    const { current, interim, pending } = this;
    const bundles: BundlePlan[] = [];
    const owedPeers = recipients.filter((peer) => peer.origin.owed === "both" || peer.origin.owedPeers.has(peer));
    const currentRecipients = owedPeers.filter((peer) => !current?.confirmedHolders.has(peer));
    if (current && currentRecipients.length > 0) {
      ratchetForJoiners(current, currentRecipients, now);
      bundles.push(this.#planBundle(current, currentRecipients, drawReportId(), true));
    }
    const interimRecipients = owedPeers.filter((peer) => !interim?.confirmedHolders.has(peer));
    if (interim && interimRecipients.length > 0) {
      if (interimRecipients.some((peer) => peer.origin.owed === "both")) interim.awaitedSince = now;
      bundles.push(this.#planBundle(interim, interimRecipients, drawReportId(), true));
    }
    const pendingRecipients = recipients.filter((peer) => pending && !pending.confirmedHolders.has(peer));
    const awaitedOrigins = new Set(
      pendingRecipients
        .map((peer) => peer.origin)
        .filter((origin) => origin.owed !== "none" && origin.isReportAwaited && current?.holdersByOrigin.has(origin)),
    );
    if (pending && pendingRecipients.length > 0) {
      const reportId = drawReportId();
      if (awaitedOrigins.size > 0) pending.awaitedSince = now;
      for (const origin of awaitedOrigins) origin.awaitedReportId = reportId;
      const canDeferReport = awaitedOrigins.size === 0 || !pending.needsUrgentReports;
      const slackMs = pending.createdAt === now ? pending.slack / millisecond : 0;
      bundles.push({ ...this.#planBundle(pending, pendingRecipients, reportId, canDeferReport), slackMs });
    }
    for (const origin of origins) {
      if (origin.owed !== "none") origin.isReportAwaited = awaitedOrigins.has(origin);
      origin.owed = "none";
      origin.owedPeers.clear();
    }
    this.#drawn = undefined;
    return bundles;
  }

  #planBundle(generation: Generation, recipients: Peer[], reportId: number, canDeferReport: boolean): BundlePlan {
    for (const peer of recipients) {
      if (reportId !== 0) generation.reportIds.set(peer, reportId);
      if (generation.hasHolder(peer)) continue;
      generation.addHolder(peer);
      generation.confirmedAt = Math.min(generation.confirmedAt, peer.origin.confirmedAt);
    }
    const drawn = this.#drawn?.generation === generation ? this.#drawn : undefined;
    const bucketPlan =
      drawn && this.buckets.planRotation(drawn.seed, recipients.filter(acceptsBuckets), drawn.bucketSize, reportId);
    const plainRecipients = recipients.filter((peer) => !drawn || !acceptsBuckets(peer));
    // Whatever made a plain record necessary may have cost its recipient the bucket key too (P5).
    for (const peer of plainRecipients) this.buckets.endEnrolment(peer);
    return {
      key: generation.key,
      bucketPlan,
      recipients: plainRecipients.map((peer) => ({ handle: peer.handle, peer })),
      reportId,
      canDeferReport,
      slackMs: 0,
    };
  }

  #listRecipients(origins: Origin[]): Peer[] {
    return origins
      .flatMap((origin) => [...(origin.owed === "none" ? origin.owedPeers : origin.peers)])
      .filter((peer) => !peer.isBlocked && peer !== this.table.self)
      .sort((left, right) => left.handle - right.handle);
  }

  #getKeepAliveTime(now: number): number {
    let time = this.hasStaleJoiner ? now : Infinity;
    for (const { peers, confirmedAt, isSilent } of this.table.origins.values()) {
      if (peers.size > 0 && !isSilent && now < confirmedAt + keyValidity)
        time = Math.min(time, confirmedAt + keepAliveAge);
    }
    return Math.max(time, this.#keepAliveAskedAt + second);
  }
}

function ratchetForJoiners(generation: Generation, recipients: Peer[], now: number): void {
  if (generation.stepUsedAt === undefined || now < generation.stepUsedAt + ratchetInterval) return;
  if (recipients.every((peer) => generation.hasHolder(peer))) return;
  generation.key = generation.key.getNext();
  generation.stepUsedAt = undefined;
  if (getStep(generation.key.index) > lastUnfrozenStep) generation.freeze(now);
}
