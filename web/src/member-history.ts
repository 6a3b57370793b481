import type { MembershipId } from "./identity.js";
import type { Member, RosterChange } from "./roster.js";

const maxDepartedCount = 4_096;

/** `Call.decrypt`, or the transform worker. Each has its own replay windows. */
export type TrackOwner = "call" | "worker";

/** What a call remembers of its members across its own rejoins, and for the last `maxDepartedCount` that have left. */
export class MemberHistory {
  /** Oldest departure first. */
  readonly #departedMembers = new Map<MembershipId, Member>();
  readonly #trackOwners = new Map<MembershipId, Map<number, TrackOwner>>();

  applyChanges(changes: readonly RosterChange[]): void {
    for (const { kind, member } of changes) {
      if (kind === "added") this.#departedMembers.delete(member.id);
      else if (kind === "removed") this.#departedMembers.set(member.id, member);
    }
    this.#forgetOldest();
  }

  /** Remembers a member that a summary omits, as if it had left. */
  recordUnlisted(member: Member): void {
    this.#departedMembers.set(member.id, member);
    this.#forgetOldest();
  }

  #forgetOldest(): void {
    for (const id of this.#departedMembers.keys()) {
      if (this.#departedMembers.size <= maxDepartedCount) break;
      this.#departedMembers.delete(id);
      this.#trackOwners.delete(id);
    }
  }

  findDeparted(id: MembershipId): Member | undefined {
    return this.#departedMembers.get(id);
  }

  /**
   * Returns whether `owner` may pass on the frames of a sender's track, one of which it has authenticated. The first
   * to ask keeps the track, so a frame that one has decrypted cannot be replayed to the other.
   */
  claimTrack(sender: MembershipId, track: number, owner: TrackOwner): boolean {
    const owners = this.#trackOwners.get(sender) ?? new Map<number, TrackOwner>();
    if (!owners.has(track)) this.#trackOwners.set(sender, owners.set(track, owner));
    return owners.get(track) === owner;
  }
}
