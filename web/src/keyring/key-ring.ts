// The key ring of one membership, as internal/keyring/README.md specifies it.
//
// It does no I/O and sets no timer. Every decision is synchronous, and only the cryptography that
// carries a decision out is asynchronous, so the order in which WebCrypto finishes cannot affect which
// key is valid or who holds it.

import { type Bytes, decodeHex } from "../bytes.js";
import { second } from "../clock.js";
import { FrameError } from "../errors.js";
import type { MembershipId } from "../identity.js";
import { PairwiseChannel, PairwiseQueue } from "./pairwise.js";
import { Receiver } from "./receiver.js";
import { type KeyRequest, Requester } from "./requester.js";
import { type Departure, Sender, type SenderEffects } from "./sender.js";
import { Peer, PeerTable, silentOriginAge } from "./state.js";

/** A moderator's removal may have taken this long to arrive. */
export const replicationAllowance = 5 * second;
const entryTtl = 35 * second;
/**
 * How long after a resume the home server may send its devices confirmations without yet sending renewals to its peers
 * (P3).
 */
const maxUnreadyDuration = 10 * second;

export interface KeyRingOptions {
  readonly roomId: string;
  readonly id: MembershipId;
  /** The membership's X25519 key. */
  readonly privateKey: CryptoKey;
  readonly getTime: () => number;
  /** See `Clock.getActiveTime`. The default is `getTime`. */
  readonly getActiveTime?: () => number;
  readonly drawRandomBytes: (size: number) => Bytes;
  /** The work that a lobby has started with `privateKey`. */
  readonly queue?: PairwiseQueue | undefined;
  readonly findChannel?: (id: MembershipId, publicKey: Uint8Array) => PairwiseChannel | undefined;
}

export interface MemberEntry {
  readonly id: MembershipId;
  readonly handle: number;
  readonly origin: number;
  readonly publicKey: Uint8Array;
  readonly isSender: boolean;
  readonly isBlocked: boolean;
  readonly acceptsBuckets?: boolean;
  readonly maySend?: boolean;
}

/** A snapshot or a delta, with its times on the ring's clock. */
export interface RosterUpdate {
  readonly writtenAt: number;
  readonly removals: readonly {
    handle: number;
    isModerated: boolean;
    mayReturn?: boolean;
    confirmedAt: number;
    arrivedAt?: number;
  }[];
  readonly members: readonly MemberEntry[];
  readonly confirmations: readonly {
    origin: number;
    confirmedAt: number;
    linkEpoch: number;
    refusesBuckets?: boolean;
  }[];
}

export interface Effects extends SenderEffects {
  readonly requests: KeyRequest[];
}

export class KeyRing {
  readonly #table = new PeerTable();
  readonly #idBytes: Bytes;
  readonly #pairwiseQueue: PairwiseQueue;
  /** The key agreements that `prepareSender` has started for members of the next snapshot or delta. */
  readonly #preparedChannels = new Map<MembershipId, PairwiseChannel>();
  readonly sender: Sender;
  readonly receiver: Receiver;
  readonly requester = new Requester(this.#table);
  /** The time of the last resume. */
  #resumedAt = -Infinity;
  /** A lower bound of the home server's last renewal. */
  #renewedAt = 0;

  constructor(private readonly options: KeyRingOptions) {
    this.#idBytes = decodeHex(options.id);
    this.#pairwiseQueue =
      options.queue ?? new PairwiseQueue({ roomId: options.roomId, id: options.id, privateKey: options.privateKey });
    this.sender = new Sender(this.#table, options.drawRandomBytes);
    this.receiver = new Receiver(
      this.#table,
      this.requester,
      options.getTime,
      options.getActiveTime ?? options.getTime,
    );
  }

  get memberCount(): number {
    return this.#table.peersById.size;
  }

  get isSender(): boolean {
    return this.#table.self?.isSender ?? false;
  }

  /** Starts the key agreement with a sender while the rest of its snapshot or delta is still being read. */
  prepareSender(id: MembershipId, publicKey: Uint8Array): void {
    if (id === this.options.id || this.#table.peersById.has(id)) return;
    const channel = this.#takeChannel({ id, publicKey });
    this.#preparedChannels.set(id, channel);
    channel.prepareKeys();
  }

  /** Starts the key agreements with all members, so that a listener's first key need not wait for them. */
  agreeWithMembers(): void {
    for (const peer of this.#table.peersById.values()) if (peer !== this.#table.self) peer.channel.prepareKeys();
  }

  applySnapshot(snapshot: RosterUpdate): void {
    const now = this.options.getTime();
    const table = this.#table;
    const isFirstSnapshot = table.self === undefined;
    const entries = new Map(snapshot.members.map((entry) => [entry.id, entry]));
    if (this.#mayHaveExpired(now)) this.#forgetDeliveries();
    if (!isFirstSnapshot) this.#resumedAt = now;
    // The snapshot does not say why a member is absent, so it may have been banned.
    const absence = {
      confirmedAt: 0,
      limit: snapshot.writtenAt - replicationAllowance,
      isModerated: false,
      mayReturn: true,
    };
    for (const peer of table.peersById.values()) {
      peer.isAbsent = !entries.has(peer.id);
      if (peer.isAbsent) this.#removePeer(now, peer, absence);
    }

    table.origins.clear();
    table.peersByHandle.clear();
    this.requester.forgetRequests();
    for (const entry of entries.values()) {
      const peer = table.peersById.get(entry.id);
      if (peer) this.#indexPeer(peer, entry);
    }
    for (const generation of this.sender.listGenerations()) generation.regroupHolders();
    this.#applyEntries(now, snapshot);
    this.#inferRenewal();

    if (!isFirstSnapshot) for (const peer of table.peersById.values()) this.requester.requestUnconfirmedKeys(now, peer);
    this.#oweToAllOrigins();
  }

  /**
   * Updates `#renewedAt` from the home server's confirmation. It ignores confirmations just after a resume, because a
   * server in a crash loop sends those without ever renewing.
   */
  #inferRenewal(): void {
    const home = this.#table.self?.origin;
    if (home && home.confirmedAt >= this.#resumedAt + maxUnreadyDuration) {
      this.#renewedAt = Math.max(this.#renewedAt, home.confirmedAt);
    }
  }

  /** Whether other servers may have expired this membership. Their devices then drop its keys. */
  #mayHaveExpired(now: number): boolean {
    const self = this.#table.self;
    return self !== undefined && now >= this.#renewedAt + entryTtl && !self.origin.isFresh(now);
  }

  #forgetDeliveries(): void {
    for (const peer of this.#table.peersById.values()) this.#forgetDelivery(peer);
  }

  /** A member that may have lost its media keys may have lost its bucket key too (P5). */
  #forgetDelivery(peer: Peer): void {
    for (const generation of this.sender.listGenerations()) generation.forgetDelivery(peer);
    this.sender.buckets.endEnrolment(peer);
  }

  #oweToAllOrigins(): void {
    for (const origin of this.#table.origins.values()) {
      origin.owed = "both";
      origin.isReportAwaited = true;
      origin.awaitedReportId = 0;
    }
  }

  applyDelta(delta: RosterUpdate): void {
    const now = this.options.getTime();
    for (const { handle, isModerated, mayReturn, confirmedAt, arrivedAt = delta.writtenAt } of delta.removals) {
      const limit = isModerated ? arrivedAt - replicationAllowance : Infinity;
      for (const peer of this.#table.findPeers([handle]))
        this.#removePeer(now, peer, { confirmedAt, limit, isModerated, mayReturn });
    }
    const wasExpired = this.#mayHaveExpired(now);
    const movedPeers = delta.members.flatMap((entry) => this.#movePeer(entry) ?? []);
    this.#applyEntries(now, delta);
    this.#inferRenewal();
    if (wasExpired && !this.#mayHaveExpired(now)) {
      this.#forgetDeliveries();
      this.#oweToAllOrigins();
    }
    for (const peer of movedPeers) {
      // A member whose origin is never confirmed has no connection.
      if (peer === this.#table.self || peer.origin.confirmedAt === 0) continue;
      this.#markOwed(peer);
      this.requester.requestUnconfirmedKeys(now, peer);
    }
    const peers = this.#table.findPeers(delta.members.map((entry) => entry.handle));
    if (this.isSender && peers.some((peer) => peer.origin.owedPeers.has(peer) && !peer.origin.isFresh(now))) {
      this.sender.hasStaleJoiner = true;
    }
  }

  /**
   * Must be called before the delta that continues the roster on a new connection. The ring then repeats its
   * unconfirmed keys, which the previous connection may have lost. It requests none, because the server has kept them.
   */
  resume(): void {
    this.#resumedAt = this.options.getTime();
    this.#oweToAllOrigins();
    for (const peer of this.#table.peersById.values()) this.requester.endBackoff(this.#resumedAt, peer);
  }

  /**
   * Assigns a member to the origin in `entry`, and returns it if that is a change. Each generation keeps its
   * `confirmedAt` (P4).
   */
  #movePeer(entry: MemberEntry): Peer | undefined {
    const peer = this.#table.peersByHandle.get(entry.handle);
    if (!peer || peer.origin === this.#table.getOrigin(entry.origin)) return undefined;
    const previous = peer.origin;
    previous.peers.delete(peer);
    previous.owedPeers.delete(peer);
    this.#indexPeer(peer, entry);
    for (const generation of this.sender.listGenerations()) generation.moveHolder(peer, previous);
    return peer;
  }

  handleKeyRequest({ members, isConditional }: KeyRequest): void {
    for (const peer of this.#table.findPeers(members)) {
      if (!isConditional) this.#forgetDelivery(peer);
      this.#markOwed(peer);
    }
  }

  handleDeliveryReport(
    reportId: number,
    originNumbers: readonly number[],
    unconfirmedHandles: readonly number[],
  ): void {
    const origins = originNumbers.flatMap((number) => this.#table.origins.get(number) ?? []);
    for (const generation of this.sender.listGenerations()) {
      generation.applyReport(reportId, this.#table.findPeers(unconfirmedHandles), false);
      for (const origin of origins) generation.applyReport(reportId, origin.peers, true);
    }
    this.sender.buckets.applyReport(reportId, this.#table.findPeers(unconfirmedHandles), false);
    for (const origin of origins) this.sender.buckets.applyReport(reportId, origin.peers, true);
    for (const origin of origins)
      if (reportId !== 0 && origin.awaitedReportId === reportId) origin.isReportAwaited = false;
  }

  setBlocked(handle: number, isBlocked: boolean): void {
    const [peer] = this.#table.findPeers([handle]);
    if (!peer || peer.isBlocked === isBlocked) return;
    peer.isBlocked = isBlocked;
    const now = this.options.getTime();
    if (isBlocked)
      this.sender.revokeHolder(now, peer, { confirmedAt: 0, limit: now - replicationAllowance, isModerated: true });
    else this.#markOwed(peer);
  }

  /** Returns what to send. Call it after each input, and at the previous result's `wakeAt`. */
  poll(): Effects {
    const now = this.options.getTime();
    const sending = this.isSender ? this.sender.poll(now) : { bundles: [], needsKeepAlive: false, wakeAt: Infinity };
    this.receiver.forgetDepartedPeers(now);
    const { requests, wakeAt } = this.requester.poll(now);
    return { ...sending, requests, wakeAt: Math.min(sending.wakeAt, wakeAt) };
  }

  async encrypt(plaintext: Bytes, track = 0): Promise<Bytes> {
    const { generation, firstCounter: counter } = this.sender.reserveCounters(this.options.getTime(), track, 1n);
    const frame = await (await generation.key.getCipher()).encrypt(counter, this.#idBytes, plaintext);
    // The page may have been frozen while WebCrypto worked.
    const now = this.options.getTime();
    if (generation === this.sender.current && now < generation.validUntil) return frame;
    if (!this.sender.hasValidKey(now)) throw new FrameError("muted");
    return this.encrypt(plaintext, track);
  }

  #applyEntries(now: number, { writtenAt, members, confirmations }: RosterUpdate): void {
    for (const entry of members) this.#applyMember(now, entry);
    this.#preparedChannels.clear();
    for (const { origin: number, confirmedAt, linkEpoch, refusesBuckets = false } of confirmations) {
      const origin = this.#table.getOrigin(number);
      origin.confirmedAt = Math.max(origin.confirmedAt, confirmedAt);
      origin.isSilent = writtenAt > origin.confirmedAt + silentOriginAge;
      if ((origin.linkEpoch ?? linkEpoch) !== linkEpoch) origin.owed = "both";
      origin.linkEpoch = linkEpoch;
      origin.refusesBuckets = refusesBuckets;
    }
    this.sender.extendValidity();
  }

  #applyMember(now: number, entry: MemberEntry): void {
    const table = this.#table;
    const peer = table.peersById.get(entry.id) ?? this.#addPeer(now, entry);
    table.senderCount += Number(entry.isSender) - Number(peer.isSender);
    peer.isSender = entry.isSender;
    this.receiver.setSending(now, peer, entry.isSender);
    peer.acceptsBuckets = entry.acceptsBuckets ?? false;
    peer.maySend = entry.maySend ?? true;
    if (peer !== table.self) {
      this.setBlocked(peer.handle, entry.isBlocked);
      this.requester.awaitFirstKey(now, peer);
    } else if (!peer.isSender) {
      this.sender.current = this.sender.interim = this.sender.pending = undefined;
      this.sender.buckets.dissolveAll();
    }
  }

  #addPeer(now: number, entry: MemberEntry): Peer {
    const table = this.#table;
    const restoredPeer = this.receiver.restorePeer(now, entry.id);
    const peer = restoredPeer ?? new Peer(entry.id, this.#takeChannel(entry), table.getOrigin(entry.origin));
    this.receiver.handleAddition(peer);
    this.receiver.setSending(now, peer, entry.isSender);
    peer.isSender = entry.isSender;
    table.senderCount += Number(peer.isSender);
    table.peersById.set(peer.id, peer);
    this.#indexPeer(peer, entry);
    if (peer.id === this.options.id) table.self = peer;
    else this.#markOwed(peer);
    if (restoredPeer) this.requester.requestUnconfirmedKeys(now, peer);
    return peer;
  }

  #takeChannel({ id, publicKey }: Pick<MemberEntry, "id" | "publicKey">): PairwiseChannel {
    return (
      this.#preparedChannels.get(id) ??
      this.options.findChannel?.(id, publicKey) ??
      new PairwiseChannel(this.#pairwiseQueue, id, publicKey)
    );
  }

  #indexPeer(peer: Peer, entry: MemberEntry): void {
    this.sender.buckets.forgetReport(peer);
    peer.handle = entry.handle;
    peer.origin = this.#table.getOrigin(entry.origin);
    peer.origin.peers.add(peer);
    this.#table.peersByHandle.set(peer.handle, peer);
  }

  #removePeer(now: number, peer: Peer, departure: Departure): void {
    this.sender.revokeHolder(now, peer, departure);
    this.receiver.handleRemoval(now, peer, departure);
    this.requester.forgetPeer(peer);
    peer.origin.peers.delete(peer);
    peer.origin.owedPeers.delete(peer);
    this.#table.peersById.delete(peer.id);
    this.#table.peersByHandle.delete(peer.handle);
    this.#table.senderCount -= Number(peer.isSender);
  }

  #markOwed(peer: Peer): void {
    if (this.sender.current) peer.origin.owedPeers.add(peer);
  }
}
