// The objects of the key ring. internal/keyring/README.md defines each field under its snake_case name.

import { type Bytes, decodeHex } from "../bytes.js";
import { second } from "../clock.js";
import type { FrameErrorCode } from "../errors.js";
import type { MembershipId } from "../identity.js";
import type { MediaKey } from "./media-key.js";
import type { PairwiseChannel } from "./pairwise.js";
import { ReceivedKeys } from "./received-keys.js";

export const keyValidity = 14 * second;
export const silentOriginAge = 3 * second;
const freshnessLimit = 6 * second;

/** A home server, as numbered since the latest snapshot. */
export class Origin {
  confirmedAt = 0;
  /**
   * Whether the home server itself had no recent confirmation from this origin. It then sends the next one without
   * waiting for a keep-alive.
   */
  isSilent = false;
  linkEpoch: number | undefined;
  /** Whether the path to it carries only plain records. */
  refusesBuckets = false;
  /** Which keys all of its members still need. */
  owed: "none" | "pending" | "both" = "none";
  isReportAwaited = false;
  awaitedReportId = 0;
  readonly peers = new Set<Peer>();
  /** The members that need both keys, whatever `owed` is. */
  readonly owedPeers = new Set<Peer>();

  isFresh(now: number): boolean {
    return now <= this.confirmedAt + freshnessLimit;
  }
}

/** A roster member. It outlives its removal for as long as its keys are kept. */
export class Peer {
  readonly keys = new ReceivedKeys();
  handle = 0;
  isSender = false;
  isBlocked = false;
  /** False while the room's stage gives it no right to send. */
  maySend = true;
  acceptsBuckets = false;
  /** A snapshot has omitted it. It may be banned, so its keys are unused unless it returns. */
  isAbsent = false;
  /** The end of the backoff after the latest of `requestCount` unanswered requests. */
  requestableAt = 0;
  requestCount = 0;
  /** When its keys stop decrypting. Finite exactly when it has left the roster. */
  keptUntil = Infinity;
  /** Infinite for a sender, and 10 s after it has stopped being one. */
  sendingUntil = 0;
  /** Resolves once every key record received so far from this member has been processed. */
  keysProcessed: Promise<void> | undefined;
  #idBytes: Bytes | undefined;

  constructor(
    readonly id: MembershipId,
    readonly channel: PairwiseChannel,
    public origin: Origin,
  ) {}

  /**
   * The one decision whether its frames may be decrypted at `now`. It returns until when, or else the reason.
   *
   * Only a sender is decrypted, so the sender code covers every source of media. A listener's keys are kept all the
   * same: if it has missed the change of its own entry, it returns with the same generation.
   */
  checkDecryption(now: number): number | FrameErrorCode {
    if (this.isAbsent || now >= this.keptUntil) return "unknown-sender";
    if (this.isBlocked) return "rejected-sender";
    if (!this.maySend) return "not-permitted";
    return now < this.sendingUntil ? Math.min(this.keptUntil, this.sendingUntil) : "missing-key";
  }

  get idBytes(): Bytes {
    return (this.#idBytes ??= decodeHex(this.id));
  }
}

/** One of the own membership's generations. */
export class Generation {
  /** Each track's next sequence number. They continue across steps. */
  readonly sequences = new Map<number, bigint>();
  frozenUntil = Infinity;
  stepUsedAt: number | undefined;
  moderatedAt: number | undefined;
  firstDepartureAt = Infinity;
  lastDepartureAt = 0;
  /** The last bundle whose reports the switch to this generation waits for. */
  awaitedSince = 0;
  /** How long the server may delay the bundle in which it is drawn. */
  slack = 0;
  departedCount = 0;
  /** When the receivers' engines can be assumed to have it. It is 0 unless the sender is step-limited. */
  installedAt = 0;
  needsUrgentReports = false;
  /** The roster members that this generation was encrypted for. No set is empty. */
  holdersByOrigin = new Map<Origin, Set<Peer>>();
  /** The holders that have acknowledged it. */
  readonly confirmedHolders = new Set<Peer>();
  /** The report that will confirm each holder, if one will. */
  readonly reportIds = new Map<Peer, number>();

  constructor(
    public key: MediaKey,
    readonly createdAt: number,
    public confirmedAt: number,
    private readonly jitter: number,
  ) {}

  get validUntil(): number {
    return Math.min(this.confirmedAt + keyValidity, this.frozenUntil);
  }

  /** Returns this generation's fixed fraction of `span`. */
  getJitter(span: number): number {
    return Math.floor((span * this.jitter) / 65_536);
  }

  /** Ends the validity at most `keyValidity` after `time`, whatever is confirmed later. */
  freeze(time: number): void {
    this.frozenUntil = Math.min(this.frozenUntil, time + keyValidity);
  }

  hasHolder(peer: Peer): boolean {
    return this.holdersByOrigin.get(peer.origin)?.has(peer) ?? false;
  }

  addHolder(peer: Peer): void {
    this.holdersByOrigin.set(peer.origin, (this.holdersByOrigin.get(peer.origin) ?? new Set<Peer>()).add(peer));
  }

  forgetDelivery(peer: Peer): void {
    this.confirmedHolders.delete(peer);
    this.reportIds.delete(peer);
  }

  applyReport(reportId: number, peers: Iterable<Peer>, isConfirmed: boolean): void {
    for (const peer of peers) {
      if (this.reportIds.get(peer) !== reportId) continue;
      this.reportIds.delete(peer);
      if (isConfirmed) this.confirmedHolders.add(peer);
    }
  }

  /** Returns whether `peer` was a holder. */
  removeHolder(peer: Peer): boolean {
    this.forgetDelivery(peer);
    return this.#deleteHolder(peer, peer.origin);
  }

  /** Indexes `peer` again, after it has left the origin `previous`, whose report no longer covers it. */
  moveHolder(peer: Peer, previous: Origin): void {
    this.reportIds.delete(peer);
    const wasHolder = this.#deleteHolder(peer, previous);
    if (wasHolder) this.addHolder(peer);
  }

  #deleteHolder(peer: Peer, origin: Origin): boolean {
    const holders = this.holdersByOrigin.get(origin);
    const wasHolder = holders?.delete(peer) ?? false;
    if (holders?.size === 0) this.holdersByOrigin.delete(origin);
    return wasHolder;
  }

  /** Indexes the holders again, after a snapshot has replaced their origins and ended all reports. */
  regroupHolders(): void {
    const groups = [...this.holdersByOrigin.values()];
    this.holdersByOrigin.clear();
    this.reportIds.clear();
    for (const holders of groups) for (const peer of holders) this.addHolder(peer);
  }
}

/** The roster, as far as keys depend on it. */
export class PeerTable {
  /** Includes the own membership. */
  readonly peersById = new Map<MembershipId, Peer>();
  readonly peersByHandle = new Map<number, Peer>();
  readonly origins = new Map<number, Origin>();
  /** Undefined before the first snapshot. */
  self: Peer | undefined;
  senderCount = 0;

  getOrigin(number: number): Origin {
    let origin = this.origins.get(number);
    if (!origin) this.origins.set(number, (origin = new Origin()));
    return origin;
  }

  /** Returns the members of these handles, less unknown ones and the own membership. */
  findPeers(handles: readonly number[]): Peer[] {
    return handles.flatMap((handle) => {
      const peer = this.peersByHandle.get(handle);
      return peer && peer !== this.self ? [peer] : [];
    });
  }
}
