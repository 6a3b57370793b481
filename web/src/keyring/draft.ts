// A first generation that is drawn from a lobby's roster, before the membership's first snapshot.

import { KeyRing, type KeyRingOptions, replicationAllowance, type RosterUpdate } from "./key-ring.js";
import type { BundlePlan } from "./sender.js";

/** A ring that gets one snapshot and one poll, so that the usual rules apply. It never encrypts a frame. */
export class Draft {
  readonly bundles: BundlePlan[];
  readonly #ring: KeyRing;
  readonly #writtenAt: number;

  constructor(
    private readonly options: KeyRingOptions,
    roster: RosterUpdate,
  ) {
    this.#ring = new KeyRing(options);
    this.#ring.applySnapshot(roster);
    this.#writtenAt = roster.writtenAt;
    this.bundles = this.#ring.sender.poll(options.getTime()).bundles;
  }

  /**
   * Makes `ring` continue the generation, after its first snapshot and before its first poll. `isRouted` says that the
   * server routes `bundles` under the handles of that snapshot. The generation keeps all its holders: one that `ring`
   * lacks or blocks freezes it, as if it was banned when the lobby's roster was written (P4).
   */
  moveTo(ring: KeyRing, isRouted: boolean): void {
    const [drafted, { table }] = [this.#ring.sender, ring.sender];
    const generation = drafted.current;
    ring.sender.continueNumbering(drafted);
    if (!generation || !ring.isSender) return;
    const absence = { confirmedAt: 0, limit: this.#writtenAt - replicationAllowance, isModerated: false };
    const holders = [...generation.holdersByOrigin.values()].flatMap((peers) => [...peers]);
    const reportIds = new Map(generation.reportIds);
    for (const holder of holders) {
      const isPresent = table.peersById.get(holder.id)?.isBlocked === false;
      if (!isPresent) drafted.revokeHolder(this.options.getTime(), holder, absence);
    }
    generation.holdersByOrigin.clear();
    generation.reportIds.clear();
    for (const holder of holders) {
      const peer = table.peersById.get(holder.id);
      if (!peer || peer.isBlocked) continue;
      generation.addHolder(peer);
      if (!isRouted || peer.handle !== holder.handle) continue;
      generation.reportIds.set(peer, reportIds.get(holder) ?? 0);
      peer.origin.owedPeers.delete(peer);
    }
    ring.sender.current = generation;
    ring.sender.extendValidity();
    if (!isRouted) return;
    for (const origin of table.origins.values()) {
      origin.owed = "none";
      origin.isReportAwaited = false;
      for (const peer of origin.peers) if (!generation.reportIds.has(peer)) origin.owedPeers.add(peer);
    }
  }
}
