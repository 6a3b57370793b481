// Keeps a delayed frame or an old roster from adding a member that has left since. See "Dating" in proto/README.md.

import { second } from "./clock.js";
import type { FrameDates } from "./dating.js";
import type { Confirmation, Member, RosterAge } from "./generated/rollcall/v1/device_pb.js";
import type { KeyRecord } from "./keyring/key-records.js";

/** P3: no member is added later than this after its leave. */
const rosterFreshness = 5 * second;
/** The age beyond which a frame is late. The rest of `rosterFreshness` is for a leave's transit to the server. */
export const maxFrameAge = 4 * second;
/** Bounds the key records of one held member. The ring requests a key that was dropped. */
const maxHeldKeyCount = 4;

/** The fields that date the members of a snapshot or a delta. */
export interface RosterDates {
  readonly confirmations: readonly Pick<Confirmation, "origin" | "confirmedAtUs">[];
  readonly ages: readonly Pick<RosterAge, "origin" | "ageMs">[];
}

/** Whether the own membership cannot have ended over `rosterFreshness` ago, given a snapshot or a delta. */
export function showsOwnMembership(
  { confirmations }: Pick<RosterDates, "confirmations">,
  { writtenAt, convertTime }: FrameDates,
  now: number,
): boolean {
  return (
    now - writtenAt <= maxFrameAge ||
    confirmations.some(({ confirmedAtUs }) => now - convertTime(confirmedAtUs) <= rosterFreshness)
  );
}

/** The members that the server has added, and that may have left over `rosterFreshness` ago, by handle. */
export class HeldMembers<Held extends Pick<Member, "handle" | "origin">> extends Map<
  number,
  /** `isLate` is set if the member's frame was late, and no recent one has confirmed any origin since. */
  { readonly member: Held; readonly keys: KeyRecord[]; isLate: boolean }
> {
  /** Whether the device's own connection keeps a member out of the roster. Another server's delay does not count (P5). */
  get hasLateMember(): boolean {
    for (const { isLate } of this.values()) if (isLate) return true;
    return false;
  }

  /**
   * Returns the members to apply now, and the key records of those that were held. It holds the others of `listed`.
   * All arguments are from one snapshot or delta, whose removals must have been deleted.
   */
  selectMembers(
    listed: Held[],
    { confirmations, ages }: RosterDates,
    isInRoster: (member: Held) => boolean,
    { writtenAt, convertTime }: FrameDates,
    now: number,
  ): { members: Held[]; keys: KeyRecord[] } {
    const frameAge = now - writtenAt;
    const isRecent = frameAge <= maxFrameAge;
    const outdatedOrigins = new Set(
      ages.filter(({ ageMs }) => frameAge + (ageMs * second) / 1000 > rosterFreshness).map(({ origin }) => origin),
    );
    if (isRecent && outdatedOrigins.size === 0 && this.size === 0) return { members: listed, keys: [] };
    const confirmationAges = new Map(
      confirmations.map(({ origin, confirmedAtUs }) => [origin, now - convertTime(confirmedAtUs)]),
    );
    // A recent frame without a recent confirmation can come from a node of release 0.4 whose rosters are old.
    const isRosterRecent = [...confirmationAges.values()].some((age) => age <= maxFrameAge);
    for (const member of listed)
      this.set(member.handle, { member, keys: this.get(member.handle)?.keys ?? [], isLate: !isRecent });
    const accepted = new Set(
      listed.filter((member) => (isRecent && !outdatedOrigins.has(member.origin)) || isInRoster(member)),
    );
    const selected = [...this.values()].filter(
      ({ member }) =>
        accepted.has(member) ||
        (isRosterRecent && !outdatedOrigins.has(member.origin)) ||
        (confirmationAges.get(member.origin) ?? Infinity) <= rosterFreshness,
    );
    for (const { member } of selected) this.delete(member.handle);
    if (isRosterRecent) for (const held of this.values()) held.isLate = false;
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
