// A sender's buckets, as "Buckets" in internal/keyring/README.md specifies them.
//
// A bucket key is random, and its holders are fixed when it is drawn. It is used only when a generation is drawn, and
// only if each holder is a recipient of that generation anyway and has confirmed its enrolment (P4, P5, P7).

import type { Bytes } from "../bytes.js";
import type { Origin, Peer } from "./state.js";

export const seedSize = 16;
const bucketKeySize = 16;
const minBucketSize = 4;
const maxBucketSize = 16;
/** For the first generation, before which the sender has counted no leaves. */
const firstBucketSize = 9;

interface Bucket {
  readonly key: Bytes;
  readonly size: number;
}

interface Enrolment {
  readonly bucket: Bucket;
  /** The report that will confirm it, or 0. */
  reportId: number;
  isConfirmed: boolean;
}

/** Who gets the seed of a new generation, and how. Handles are those at the time of the plan. */
export interface BucketPlan {
  readonly seed: Bytes;
  readonly buckets: readonly { readonly key: Bytes; readonly handles: readonly number[] }[];
  readonly enrolments: readonly { readonly key: Bytes; readonly handle: number; readonly peer: Peer }[];
}

/** Returns the size that minimises the traffic if `departedCount` members leave between two rotations. */
export function chooseBucketSize(memberCount: number, departedCount: number | undefined): number {
  if (departedCount === undefined) return firstBucketSize;
  let size = maxBucketSize;
  while (size > minBucketSize && 2 * departedCount * size * size > memberCount) size--;
  return size;
}

export function acceptsBuckets(peer: Peer): boolean {
  return peer.acceptsBuckets && !peer.origin.refusesBuckets;
}

export class BucketTable {
  #enrolments = new Map<Peer, Enrolment>();

  constructor(private readonly drawRandomBytes: (size: number) => Bytes) {}

  dissolveAll(): void {
    this.#enrolments.clear();
  }

  /** Dissolves the bucket of `peer` at the next rotation. */
  endEnrolment(peer: Peer): void {
    this.#enrolments.delete(peer);
  }

  /** Forgets the report that would confirm the enrolment of `peer`. */
  forgetReport(peer: Peer): void {
    const enrolment = this.#enrolments.get(peer);
    if (enrolment) enrolment.reportId = 0;
  }

  applyReport(reportId: number, peers: Iterable<Peer>, isConfirmed: boolean): void {
    for (const peer of peers) {
      const enrolment = this.#enrolments.get(peer);
      if (reportId !== 0 && enrolment?.reportId === reportId) Object.assign(enrolment, { reportId: 0, isConfirmed });
    }
  }

  /** Keeps the intact buckets of `candidates`, which ascend by handle, and enrols the others in new ones. */
  planRotation(seed: Bytes, candidates: readonly Peer[], targetSize: number, reportId: number): BucketPlan {
    const previous = this.#enrolments;
    const kept = this.#findIntactBuckets(candidates, targetSize);
    this.#enrolments = new Map();
    const loosePeers = candidates.filter((peer) => {
      const enrolment = previous.get(peer);
      if (!enrolment || !kept.has(enrolment.bucket)) return true;
      this.#enrolments.set(peer, enrolment);
      return false;
    });
    const buckets = Array.from(kept, ([{ key }, holders]) => ({ key, handles: holders.map(({ handle }) => handle) }));
    return { seed, buckets, enrolments: this.#enrolPeers(loosePeers, targetSize, reportId) };
  }

  /** Returns the buckets to use again, with their holders. A small one that can merge with others is not among them. */
  #findIntactBuckets(candidates: readonly Peer[], targetSize: number): Map<Bucket, Peer[]> {
    const holdersByBucket = new Map<Bucket, Peer[]>();
    for (const peer of candidates) {
      const enrolment = this.#enrolments.get(peer);
      if (!enrolment?.isConfirmed) continue;
      holdersByBucket.set(enrolment.bucket, [...(holdersByBucket.get(enrolment.bucket) ?? []), peer]);
    }
    const intact = [...holdersByBucket].filter(([{ size }, holders]) => holders.length === size);
    const coveredPeers = new Set(intact.flatMap(([, holders]) => holders));
    const looseOrigins = new Set(candidates.filter((peer) => !coveredPeers.has(peer)).map(({ origin }) => origin));
    return new Map(
      intact.filter(([{ size }, [first]]) => 3 * size > targetSize || !first || !looseOrigins.has(first.origin)),
    );
  }

  /** Divides the peers of each origin evenly into new buckets, in their order. */
  #enrolPeers(peers: readonly Peer[], targetSize: number, reportId: number): BucketPlan["enrolments"] {
    const remainingCounts = new Map<Origin, number>();
    for (const { origin } of peers) remainingCounts.set(origin, (remainingCounts.get(origin) ?? 0) + 1);
    const openBuckets = new Map<Origin, { bucket: Bucket; freeCount: number }>();
    return peers.map((peer) => {
      const remainingCount = remainingCounts.get(peer.origin) ?? 1;
      let open = openBuckets.get(peer.origin);
      if (!open?.freeCount) {
        const size = Math.floor(remainingCount / Math.ceil(remainingCount / targetSize));
        open = { bucket: { key: this.drawRandomBytes(bucketKeySize), size }, freeCount: size };
        openBuckets.set(peer.origin, open);
      }
      open.freeCount--;
      remainingCounts.set(peer.origin, remainingCount - 1);
      this.#enrolments.set(peer, { bucket: open.bucket, reportId, isConfirmed: false });
      return { key: open.bucket.key, handle: peer.handle, peer };
    });
  }
}
