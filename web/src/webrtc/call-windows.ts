import type { MembershipId } from "../identity.js";
import type { WindowsByTrack } from "../keyring/replay-window.js";
import { SeenTags } from "./seen-tags.js";

/** The frames that one key generation has decrypted. A frame format uses one of the fields. */
export interface GenerationHistory {
  readonly windows: WindowsByTrack;
  readonly seenTags: SeenTags;
}

/**
 * The replay windows of one call, shared by all its RTP receivers. They hold no key, and they outlive a receiver
 * and its choice of sender, so an SFU cannot replay a frame by switching senders or by adding a receiver.
 */
export class CallWindows {
  readonly #generationsBySender = new Map<MembershipId, Map<number, GenerationHistory>>();

  /** Returns the history of one key generation of `sender`, which is empty at first. */
  getHistory(sender: MembershipId, generation: number): GenerationHistory {
    const generations = this.#generationsBySender.get(sender) ?? new Map<number, GenerationHistory>();
    const history = generations.get(generation) ?? { windows: new Map(), seenTags: new SeenTags() };
    this.#generationsBySender.set(sender, generations.set(generation, history));
    return history;
  }

  /** Forgets the generations of `sender` below `oldestGeneration`, whose keys the call never installs again. */
  pruneGenerations(sender: MembershipId, oldestGeneration: number): void {
    const generations = this.#generationsBySender.get(sender);
    for (const generation of generations?.keys() ?? []) {
      if (generation < oldestGeneration) generations?.delete(generation);
    }
  }
}
