import { millisecond, second } from "../clock.js";
import type { Peer, PeerTable } from "./state.js";

/** The time between the first two requests to one sender. It doubles until a new generation arrives. */
const requestInterval = second;
const maxBackoffExponent = 3;
/** The least time between two unconditional requests, so that one names many senders. */
const requestBatchInterval = 200 * millisecond;
/** The age of its confirmation up to which an origin is asked for a frame's key. */
const maxRequestedOriginAge = 10 * second;
/** A sender without a key is asked after twice the longest recent delay of a first key, within these bounds. */
const minKeyArrivalTimeout = 3 * second;
const maxKeyArrivalTimeout = 7 * second;
const delayRetention = 10 * second;
/**
 * A busy server can delay a key by its pace three times: when it tells the sender of the new member, when it forwards
 * the key to the peer, and when it writes the key to the recipient.
 */
const pacedWriteCount = 3;

export interface KeyRequest {
  readonly members: number[];
  /** Limits the answer to the keys that no delivery report has confirmed. */
  readonly isConditional: boolean;
}

/** Decides which senders to ask for their keys. A request for a late key adds to the load that delays it. */
export class Requester {
  /** How long the server now delays its writes. */
  pace = 0;
  /** Senders with no key yet, and since when they are awaited, in that order. */
  readonly #awaitedPeers = new Map<Peer, number>();
  readonly #requestedHandles = new Set<number>();
  readonly #conditionallyRequestedHandles = new Set<number>();
  #requestedAt = 0;
  #raisedTimeout = 0;
  #raisedUntil = 0;

  constructor(private readonly table: PeerTable) {}

  get hasRequests(): boolean {
    return this.#requestedHandles.size + this.#conditionallyRequestedHandles.size > 0;
  }

  awaitFirstKey(now: number, peer: Peer): void {
    if (needsFirstKey(peer) && !this.#awaitedPeers.has(peer)) this.#awaitedPeers.set(peer, now);
  }

  /** The first frames of a returning speaker can overtake its key. All members would ask for it at once. */
  awaitNextKey(now: number, peer: Peer): void {
    if (peer.keys.generations.length === 0) return;
    peer.requestableAt = Math.max(peer.requestableAt, now + this.#getKeyArrivalTimeout(now));
  }

  /**
   * Requests a key that a frame needs. A sender's first frames often arrive before its first key, so only `poll`
   * requests that one, after a timeout. Frames cross a cut and requests do not, so an origin that is cut off gets none.
   * The miss is then recorded for the diagnostics, and the backoff does not grow.
   */
  handleMissingKey(now: number, peer: Peer): void {
    if (needsFirstKey(peer)) return;
    if (now <= peer.origin.confirmedAt + maxRequestedOriginAge) {
      this.#requestKeys(now, peer);
    } else if (this.#isOtherSender(peer) && now >= peer.requestableAt) {
      peer.requestCount = Math.max(peer.requestCount, 1);
      peer.requestableAt = now + requestInterval;
    }
  }

  /** Requests a key at once. The device acknowledges its bucket record anyway, so `peer` will soon switch to it. */
  handleUnopenedRecord(now: number, peer: Peer): void {
    peer.requestableAt = 0;
    this.#requestKeys(now, peer);
  }

  /** Asks `peer` for the keys that it may have sent during an interruption. */
  requestUnconfirmedKeys(now: number, peer: Peer): void {
    if (!this.#isOtherSender(peer)) return;
    peer.requestableAt = now + requestInterval;
    this.#conditionallyRequestedHandles.add(peer.handle);
  }

  /** Runs after a generation of `peer` has been installed. */
  observeNewKey(now: number, peer: Peer): void {
    const awaitedAt = this.#awaitedPeers.get(peer);
    if (awaitedAt !== undefined) {
      this.#awaitedPeers.delete(peer);
      // A requested key took more than a whole timeout, which restarted `awaitedAt`.
      const timeout = Math.min(peer.requestCount > 0 ? Infinity : 2 * (now - awaitedAt), maxKeyArrivalTimeout);
      if (timeout >= this.#getKeyArrivalTimeout(now)) {
        this.#raisedTimeout = timeout;
        this.#raisedUntil = now + delayRetention;
      }
    }
    this.endBackoff(now, peer);
  }

  endBackoff(now: number, peer: Peer): void {
    peer.requestCount = 0;
    peer.requestableAt = Math.min(peer.requestableAt, now + requestInterval);
  }

  forgetPeer(peer: Peer): void {
    this.#awaitedPeers.delete(peer);
    peer.requestCount = peer.requestableAt = 0;
  }

  forgetRequests(): void {
    for (const peer of this.table.peersById.values()) this.forgetPeer(peer);
    this.#requestedHandles.clear();
    this.#conditionallyRequestedHandles.clear();
    this.#requestedAt = this.#raisedUntil = 0;
  }

  poll(now: number): { requests: KeyRequest[]; wakeAt: number } {
    let wakeAt = Infinity;
    for (const [peer, awaitedAt] of this.#awaitedPeers) {
      const dueAt = awaitedAt + this.#getKeyArrivalTimeout(now);
      if (needsFirstKey(peer) && now < dueAt) {
        wakeAt = dueAt;
        break;
      }
      this.#awaitedPeers.delete(peer);
      if (needsFirstKey(peer) && peer.origin.isFresh(now)) this.#requestKeys(now, peer);
      this.awaitFirstKey(now, peer);
    }
    const requests: KeyRequest[] = [];
    if (this.#conditionallyRequestedHandles.size > 0)
      requests.push(takeRequest(this.#conditionallyRequestedHandles, true));
    if (this.#requestedHandles.size > 0) {
      const dueAt = this.#requestedAt + Math.max(requestBatchInterval, this.pace);
      if (now < dueAt) return { requests, wakeAt: Math.min(wakeAt, dueAt) };
      requests.push(takeRequest(this.#requestedHandles, false));
      this.#requestedAt = now;
    }
    return { requests, wakeAt };
  }

  #requestKeys(now: number, peer: Peer): void {
    if (!this.#isOtherSender(peer) || now < peer.requestableAt) return;
    this.#requestedHandles.add(peer.handle);
    const backoff = requestInterval * 2 ** Math.min(peer.requestCount++, maxBackoffExponent);
    peer.requestableAt = now + backoff + pacedWriteCount * this.pace;
  }

  #isOtherSender(peer: Peer): boolean {
    return peer.isSender && peer !== this.table.self;
  }

  #getKeyArrivalTimeout(now: number): number {
    const timeout = Math.min(minKeyArrivalTimeout + pacedWriteCount * this.pace, maxKeyArrivalTimeout);
    return now < this.#raisedUntil ? Math.max(timeout, this.#raisedTimeout) : timeout;
  }
}

function takeRequest(handles: Set<number>, isConditional: boolean): KeyRequest {
  const members = [...handles].sort((left, right) => left - right);
  handles.clear();
  return { members, isConditional };
}

function needsFirstKey(peer: Peer): boolean {
  return peer.keptUntil === Infinity && peer.isSender && peer.keys.generations.length === 0;
}
