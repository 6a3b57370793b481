import type { MembershipId } from "../identity.js";
import type { WindowsByTrack } from "../keyring/replay-window.js";

/**
 * The replay windows of one call, shared by all its RTP receivers. They hold no key, and they outlive a receiver
 * and its choice of sender, so an SFU cannot replay a frame by switching senders or by adding a receiver.
 */
export class CallWindows {
  readonly #generationsBySender = new Map<MembershipId, Map<number, WindowsByTrack>>();

  /** Returns the windows of one key generation of `sender`, which are empty at first. */
  getWindows(sender: MembershipId, generation: number): WindowsByTrack {
    const generations = this.#generationsBySender.get(sender) ?? new Map<number, WindowsByTrack>();
    const windows = generations.get(generation) ?? (new Map() as WindowsByTrack);
    this.#generationsBySender.set(sender, generations.set(generation, windows));
    return windows;
  }

  /** Forgets the generations of `sender` below `oldestGeneration`, whose keys the call never installs again. */
  pruneGenerations(sender: MembershipId, oldestGeneration: number): void {
    const generations = this.#generationsBySender.get(sender);
    for (const generation of generations?.keys() ?? []) {
      if (generation < oldestGeneration) generations?.delete(generation);
    }
  }
}
