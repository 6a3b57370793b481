import type { Bytes } from "../bytes.js";
import { second } from "../clock.js";
import { FrameError } from "../errors.js";
import type { MembershipId } from "../identity.js";
import { decodeHeader } from "../sframe.js";
import type { KeyRecord } from "./key-records.js";
import { getGeneration, type KeyIndex, MediaKey } from "./media-key.js";
import type { ReplayState } from "./received-keys.js";
import type { Requester } from "./requester.js";
import type { Departure } from "./sender.js";
import type { Peer, PeerTable } from "./state.js";

/** How long the keys of a member that left or stopped sending are kept, for frames in flight and for its return. */
const departedRetention = 10 * second;
/** Replaces it for a member that may return, which repeats its confirmed keys only after an outage of 35 s (P5). */
const hiddenRetention = 35 * second;
/** How often expired keys are erased. They stop decrypting at their expiry. */
const sweepInterval = 3 * second;
/** How long a member that left is decrypted. P5: a frame takes 5 s. P9: a revocation can arrive after the leave. */
const departedDecryptionDuration = 5.5 * second;
/** Bounds the memory for departed members. It is the size of the largest call. */
const maxReplayStateCount = 24_000;

export interface ReceivedKey {
  readonly sender: MembershipId;
  readonly index: KeyIndex;
  readonly secret: Bytes;
}

/** The other members' keys. */
export class Receiver {
  /** Members that left and whose keys are kept. */
  readonly #departedPeers = new Map<MembershipId, Peer>();
  /** Those of the last departed members, oldest first. One whose entry has only expired returns with the same keys. */
  readonly #replayStates = new Map<MembershipId, ReplayState>();
  #keysProcessed = Promise.resolve();
  #sweptAt = -Infinity;

  constructor(
    private readonly table: PeerTable,
    private readonly requester: Requester,
    private readonly getTime: () => number,
    private readonly getActiveTime: () => number,
  ) {}

  /** Returns the members whose frames are accepted, departed ones included: all of them, or the one with `id`. */
  listSenders(id?: MembershipId): Peer[] {
    const now = this.getTime();
    const peers = [this.table.peersById, this.#departedPeers].flatMap((map) =>
      id ? (map.get(id) ?? []) : [...map.values()],
    );
    return peers.filter((peer) => typeof peer.checkDecryption(now) === "number");
  }

  setSending(now: number, peer: Peer, isSender: boolean): void {
    if (isSender && peer.sendingUntil !== Infinity) this.requester.awaitNextKey(now, peer);
    peer.sendingUntil = isSender ? Infinity : Math.min(peer.sendingUntil, now + departedRetention);
  }

  handleRemoval(now: number, peer: Peer, { isModerated, mayReturn }: Departure): void {
    peer.sendingUntil = Math.min(peer.sendingUntil, now + departedDecryptionDuration);
    peer.keptUntil = isModerated ? now : now + (mayReturn ? hiddenRetention : departedRetention);
    if (!isModerated) this.#departedPeers.set(peer.id, peer);
    this.#keepReplayState(peer.id, peer.keys.replayState);
  }

  /** Makes a new receiver reject the frames that `previous` has decrypted. */
  inheritWindows(previous: Receiver): void {
    for (const [id, state] of previous.#replayStates) this.#replayStates.set(id, state);
    for (const { id, keys } of previous.table.peersById.values()) this.#keepReplayState(id, keys.replayState);
  }

  #keepReplayState(id: MembershipId, state: ReplayState): void {
    const [oldestId] = this.#replayStates.set(id, state).keys();
    if (oldestId && this.#replayStates.size > maxReplayStateCount) this.#replayStates.delete(oldestId);
  }

  handleAddition({ id, keys }: Peer): void {
    keys.replayState = this.#replayStates.get(id) ?? keys.replayState;
    this.#replayStates.delete(id);
  }

  /** Returns a member that has come back to the roster, if its keys were kept. */
  restorePeer(now: number, id: MembershipId): Peer | undefined {
    const peer = this.#departedPeers.get(id);
    this.#departedPeers.delete(id);
    if (!peer || now >= peer.keptUntil) return undefined;
    peer.keptUntil = Infinity;
    peer.isAbsent = false;
    return peer;
  }

  forgetDepartedPeers(now: number): void {
    if (now < this.#sweptAt + sweepInterval) return;
    this.#sweptAt = now;
    for (const peer of this.#departedPeers.values()) if (now >= peer.keptUntil) this.#departedPeers.delete(peer.id);
  }

  /**
   * Installs key records, and passes each that authenticates to `onKey`. The promise resolves after those of earlier
   * calls. Handles are looked up synchronously, so later roster changes need not wait for the cryptography.
   */
  receiveKeys(records: readonly KeyRecord[], onKey: (key: ReceivedKey) => void): Promise<void> {
    const installations = [this.#keysProcessed];
    for (const { handle, kind, index, ciphertext: input } of records) {
      const peer = this.table.peersByHandle.get(handle);
      if (!peer || peer === this.table.self) continue;
      peer.keysProcessed = peer.channel.runOperation({ method: "decrypt", kind, index, input }).then((secret) => {
        const isBucketKeyMissing = !secret && kind === "bucket" && peer.keys.lacksGeneration(getGeneration(index));
        if (isBucketKeyMissing && peer.keptUntil === Infinity)
          this.requester.handleUnopenedRecord(this.getTime(), peer);
        if (!secret) return;
        const key = new MediaKey(index, Promise.resolve(secret));
        this.#installKey(peer, key);
        // Only the sender itself may replace a key, and not another holder of a bucket key.
        if (kind !== "bucket") peer.keys.findGeneration(getGeneration(index))?.installEarlierStep(key);
        onKey({ sender: peer.id, index, secret });
      });
      installations.push(peer.keysProcessed);
    }
    return (this.#keysProcessed = Promise.all(installations).then(() => undefined));
  }

  async decrypt(sender: MembershipId, frame: Bytes): Promise<Bytes> {
    const header = decodeHeader(frame);
    const number = getGeneration(header.keyId);
    let now = this.getTime();
    let peer = this.#getSender(now, sender);
    if (!peer.keys.findGeneration(number)) {
      // The key may have arrived already, and a request would make its sender repeat it.
      peer.channel.markUrgent();
      await peer.keysProcessed;
      now = this.getTime();
      peer = this.#getSender(now, sender);
    }
    const generation = peer.keys.findGeneration(number);
    if (generation) return generation.decrypt(this.getActiveTime(), header, peer.idBytes, frame);
    if (peer.keptUntil === Infinity && number > peer.keys.replayState.droppedGeneration)
      this.requester.handleMissingKey(now, peer);
    throw new FrameError("missing-key");
  }

  #installKey(peer: Peer, key: MediaKey): void {
    const now = this.getTime();
    const isNew = peer.keys.install(this.getActiveTime(), key);
    if (isNew) this.requester.observeNewKey(now, peer);
  }

  #getSender(now: number, id: MembershipId): Peer {
    const peer = this.table.peersById.get(id) ?? this.#departedPeers.get(id);
    if (!peer) throw new FrameError("unknown-sender");
    const verdict = peer.checkDecryption(now);
    if (typeof verdict !== "number") throw new FrameError(verdict);
    peer.keys.prune(this.getActiveTime());
    return peer;
  }
}
