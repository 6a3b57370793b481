// Keeps a delayed frame from adding a member that has left since. See "Dating" in proto/README.md.

import { second } from "./clock.js";
import type { FrameDates } from "./dating.js";
import type { Confirmation, Member } from "./generated/rollcall/v1/device_pb.js";
import type { KeyRecord } from "./keyring/key-records.js";

/** P3: no member is added later than this after its leave. */
const rosterFreshness = 5 * second;
/** The age beyond which a frame is late. The rest of `rosterFreshness` is for a leave's transit to the server. */
export const maxFrameAge = 4 * second;
/** Bounds the key records of one held member. The ring requests a key that was dropped. */
const maxHeldKeyCount = 4;

/** The members that the server has added, and that may have left over `rosterFreshness` ago, by handle. */
export class HeldMembers<Held extends Pick<Member, "handle" | "origin">> extends Map<
  number,
  { readonly member: Held; readonly keys: KeyRecord[] }
> {
  /**
   * Returns the members to apply now, and the key records of those that were held. It holds the others of `listed`.
   * `listed` and `confirmations` are from one snapshot or delta, whose removals must have been deleted.
   */
  selectMembers(
    listed: Held[],
    confirmations: readonly Pick<Confirmation, "origin" | "confirmedAtUs">[],
    isInRoster: (member: Held) => boolean,
    { writtenAt, convertTime }: FrameDates,
    now: number,
  ): { members: Held[]; keys: KeyRecord[] } {
    const isRecent = now - writtenAt <= maxFrameAge;
    if (isRecent && this.size === 0) return { members: listed, keys: [] };
    const ages = new Map(confirmations.map(({ origin, confirmedAtUs }) => [origin, now - convertTime(confirmedAtUs)]));
    // A recent frame without a recent confirmation can come from a node whose rosters are old.
    const isRosterRecent = [...ages.values()].some((age) => age <= maxFrameAge);
    for (const member of listed) this.set(member.handle, { member, keys: this.get(member.handle)?.keys ?? [] });
    const listedMembers = new Set(isRecent ? listed : listed.filter(isInRoster));
    const selected = [...this.values()].filter(
      ({ member }) =>
        isRosterRecent || listedMembers.has(member) || (ages.get(member.origin) ?? Infinity) <= rosterFreshness,
    );
    for (const { member } of selected) this.delete(member.handle);
    return { members: selected.map(({ member }) => member), keys: selected.flatMap(({ keys }) => keys) };
  }

  /** Keeps the records of held members. The server does not repeat them, since the device acknowledges every record. */
  holdKeys(records: readonly KeyRecord[]): void {
    for (const record of this.size > 0 ? records : []) {
      const keys = this.get(record.handle)?.keys;
      if (keys && keys.push(record) > maxHeldKeyCount) keys.shift();
    }
  }
}
