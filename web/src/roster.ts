import { areBytesEqual, type Bytes } from "./bytes.js";
import { Deferred } from "./events.js";
import type { Member as MemberMessage, MemberIdentity } from "./generated/rollcall/v1/device_pb.js";
import { LeaveReason, type MemberKind } from "./generated/rollcall/v1/event_pb.js";
import { type MembershipId, verifyMembership } from "./identity.js";
import { decodeStageRole, maySend, type StageRole } from "./stage.js";

/** A roster entry. A change replaces the object. */
export interface Member {
  readonly id: MembershipId;
  readonly userId: string;
  readonly deviceId: string;
  readonly isSender: boolean;
  readonly stageRole: StageRole;
  /** Whether its frames are decrypted while it is a sender. */
  readonly maySend: boolean;
  /** What the home server states, from the member's token. It may be empty. In HTML, put it in a `bdi` element. */
  readonly name: string;
  /** UNSPECIFIED for a membership that began under release 0.3. */
  readonly kind: MemberKind;
  /** The device's own statement. Each read returns a new copy. */
  readonly applicationData: Bytes;
  /** The member contradicts a pinned identity. It gets no key, and its frames are refused. */
  readonly isRejected: boolean;
}

export type RosterChange =
  | { readonly kind: "added" | "updated"; readonly member: Member }
  /**
   * `reason` is OUT_OF_VIEW if the member has left a summary, the roster omits it after a reconnection or a failover, or
   * the device is rejoining. That member may have left the call, or may return.
   */
  | { readonly kind: "removed"; readonly member: Member; readonly reason: LeaveReason };

export type FindPin = (userId: string, deviceId: string) => Bytes | undefined;

export interface RosterRecord {
  member: Member;
  handle: number;
  /** Undefined until the server has sent it, and null if its signature is invalid. */
  identityKey?: Bytes | null;
  /** Exists while the application waits for `identityKey`. */
  identityFetch?: Deferred<Bytes> | undefined;
  isIdentityRequested?: boolean;
  /** The last result of `checkPin`. */
  isBlocked?: boolean;
  /** Set while a new pin waits for `identityKey` without blocking the member. */
  isPinDeferred?: boolean;
}

const maxDepartureCount = 256;
/** These prove that the member's home server committed its leave. */
const homeServerReasons = [
  LeaveReason.HANG_UP,
  LeaveReason.LEASE_EXPIRED,
  LeaveReason.REPLACED,
  LeaveReason.ACCESS_REVOKED,
];
/** State resolution can undo these until they reach the member's home server. */
const moderatorReasons = [LeaveReason.REMOVED_FROM_ROOM, LeaveReason.REMOVED_FROM_CALL, LeaveReason.CALL_ENDED];
export const getServerName = ({ userId }: Member): string => userId.slice(userId.indexOf(":") + 1);
export const getPrefix = (id: MembershipId): bigint => BigInt(`0x${id.slice(0, 16)}`);

/** The members as the application sees them, and their identities. */
export class Roster {
  readonly #recordsById = new Map<MembershipId, RosterRecord>();
  readonly #recordsByHandle = new Map<number, RosterRecord>();
  /** The members whose identities a pin or the application needs. */
  readonly #unverifiedRecords = new Set<RosterRecord>();
  /** The members that contradict their pins. */
  readonly rejectedRecords = new Set<RosterRecord>();
  #changes: RosterChange[] = [];
  /** The members whose `maySend` has changed. The owner empties it. */
  readonly changedRights: MembershipId[] = [];
  /** The latest removals on the home server, oldest first, each with its proof or 0. */
  readonly #departedIds = new Map<MembershipId, bigint>();
  /** Hides the own membership, which the ring needs at once, while only late frames have listed it (P3). */
  isOwnHeld = false;

  constructor(
    private readonly ownId: MembershipId,
    private readonly findPin: FindPin,
    /** The last memberships whose leaves the device saw, oldest first. It outlives a rejoin. */
    private readonly leftIds = new Set<MembershipId>(),
  ) {}

  /** The removals that each resume reports, in case the home server has lost them with its disk. */
  get departedPrefixes(): bigint[] {
    return Array.from(this.#departedIds.keys(), getPrefix);
  }

  /** The server's proof of each of `departedPrefixes`. */
  get departureProofs(): bigint[] {
    return [...this.#departedIds.values()];
  }

  /** Records the departures on the home server that a summary reports in place of removals. */
  addDepartures(prefixes: readonly bigint[], proofs: readonly bigint[]): void {
    prefixes.forEach((prefix, index) =>
      trimDepartures(this.#departedIds.set(prefix.toString(16).padStart(16, "0"), proofs[index] ?? 0n)),
    );
  }

  /** A server that lost a leave with its disk may list the member again, and the device ignores that. */
  hasLeft(id: MembershipId): boolean {
    return this.leftIds.has(id);
  }

  getMember(id: MembershipId): Member | undefined {
    return this.#isHidden(id) ? undefined : this.#recordsById.get(id)?.member;
  }

  /** The own entry, even while it is held. */
  get ownMember(): Member | undefined {
    return this.#recordsById.get(this.ownId)?.member;
  }

  #isHidden(id: MembershipId): boolean {
    return this.isOwnHeld && id === this.ownId;
  }

  /** Ends `isOwnHeld`. */
  releaseOwnMember(): void {
    const member = this.isOwnHeld && this.ownMember;
    this.isOwnHeld = false;
    if (member) this.#changes.push({ kind: "added", member });
  }

  /** Returns whether `id` is in the roster, and stays there after the removal of `removedHandles`. */
  keepsMember(id: MembershipId, removedHandles: ReadonlySet<number>): boolean {
    const record = this.#recordsById.get(id);
    return record !== undefined && !removedHandles.has(record.handle);
  }

  listRecords(): RosterRecord[] {
    return [...this.#recordsById.values()].filter(({ member }) => !this.#isHidden(member.id));
  }

  listUnverifiedRecords(): RosterRecord[] {
    return [...this.#unverifiedRecords];
  }

  /** Returns the changes since the previous call. */
  takeChanges(): RosterChange[] {
    return this.#changes.splice(0);
  }

  /** Prepares for a snapshot: removes the members that are not in `ids`, and forgets every handle. */
  retainMembers(ids: ReadonlySet<MembershipId>, isSummary: boolean): void {
    // A summary also omits the listeners that are still in the call.
    const reason = isSummary ? LeaveReason.OUT_OF_VIEW : LeaveReason.UNSPECIFIED;
    for (const [id, record] of this.#recordsById) if (!ids.has(id)) this.#removeRecord(record, reason);
    this.#recordsByHandle.clear();
  }

  removeMember(handle: number, reason: LeaveReason, departureProof = 0n): void {
    const record = this.#recordsByHandle.get(handle);
    if (!record || record.member.id === this.ownId) return;
    this.#removeRecord(record, reason, departureProof);
  }

  /** Adds or updates a member, and returns whether it is blocked. */
  setMember(id: MembershipId, listed: MemberMessage): boolean {
    const { handle, isSender, applicationData } = listed;
    let record = this.#recordsById.get(id);
    const member = createMember(id, listed, record?.member.isRejected);
    if (!record) {
      this.#recordsById.set(id, (record = { member, handle }));
      if (!this.#isHidden(id)) this.#changes.push({ kind: "added", member });
      // The member is no longer reported as departed. A snapshot can omit one only because the server has not yet
      // restored its join from a mirror.
      this.#departedIds.delete(id);
    } else if (
      record.member.isSender !== isSender ||
      record.member.stageRole !== member.stageRole ||
      !areBytesEqual(record.member.applicationData, applicationData)
    ) {
      this.#updateMember(record, member);
    }
    record.handle = handle;
    this.#recordsByHandle.set(handle, record);
    return this.checkPin(record);
  }

  /** Compares a member with its pin, and returns whether it is blocked: pinned, and not proven to match. */
  checkPin(record: RosterRecord): boolean {
    const { member, identityKey } = record;
    const pin = member.id === this.ownId ? undefined : this.findPin(member.userId, member.deviceId);
    const isBlocked = pin !== undefined && !(identityKey && areBytesEqual(identityKey, pin));
    const isRejected = isBlocked && identityKey !== undefined;
    if (isBlocked && !isRejected) this.#unverifiedRecords.add(record);
    if (isRejected) this.rejectedRecords.add(record);
    else if (member.isRejected) this.rejectedRecords.delete(record);
    if (isRejected !== member.isRejected) this.#updateMember(record, createMember(member.id, member, isRejected));
    return (record.isBlocked = isRejected || (isBlocked && !record.isPinDeferred));
  }

  /** Returns the member's record, unless its handle is unknown. */
  async setIdentity({ handle, identityKey, identitySignature }: MemberIdentity): Promise<RosterRecord | undefined> {
    const record = this.#recordsByHandle.get(handle);
    if (!record || record.identityKey !== undefined) return undefined;
    const isValid = await verifyMembership(identityKey, identitySignature, record.member.id);
    record.identityKey = isValid ? identityKey.slice() : null;
    this.#unverifiedRecords.delete(record);
    settleIdentityFetch(record);
    return record;
  }

  /** Marks a member's identity as needed. The result settles when the server has sent it. */
  fetchIdentityKey(id: MembershipId): Deferred<Bytes> {
    const record = this.#recordsById.get(id);
    if (!record) throw new Error(`membership ${id} is not in the roster`);
    const fetch = (record.identityFetch ??= new Deferred());
    if (record.identityKey === undefined) this.#unverifiedRecords.add(record);
    else settleIdentityFetch(record);
    return fetch;
  }

  #updateMember(record: RosterRecord, member: Member): void {
    if (record.member.maySend !== member.maySend) this.changedRights.push(member.id);
    record.member = member;
    if (!this.#isHidden(member.id)) this.#changes.push({ kind: "updated", member });
  }

  #removeRecord(record: RosterRecord, reason: LeaveReason, departureProof = 0n): void {
    this.#recordsById.delete(record.member.id);
    this.#recordsByHandle.delete(record.handle);
    this.#unverifiedRecords.delete(record);
    this.rejectedRecords.delete(record);
    record.identityFetch?.reject(new Error(`membership ${record.member.id} left the roster`));
    // P3: a snapshot gives no reason, and also omits the members that have only expired.
    const shownReason = reason === LeaveReason.UNSPECIFIED ? LeaveReason.OUT_OF_VIEW : reason;
    this.#changes.push({ kind: "removed", member: record.member, reason: shownReason });
    // A resume reports only the members of the home server, since it cannot record the leave of another server's
    // member.
    const own = this.getMember(this.ownId);
    const isLocal = own && getServerName(own) === getServerName(record.member);
    if (isLocal && reason !== LeaveReason.OUT_OF_VIEW)
      trimDepartures(this.#departedIds.set(record.member.id, departureProof));
    if (homeServerReasons.includes(reason) || (isLocal && moderatorReasons.includes(reason))) {
      trimDepartures(this.leftIds.add(record.member.id));
    }
  }
}

export function createMember(id: MembershipId, source: MemberMessage | Member, isRejected = false): Member {
  const { userId, deviceId, isSender, name, kind } = source;
  const stageRole = typeof source.stageRole === "string" ? source.stageRole : decodeStageRole(source.stageRole);
  const copy = source.applicationData.slice();
  return {
    id,
    userId,
    deviceId,
    isSender,
    stageRole,
    maySend: maySend(stageRole),
    name,
    kind,
    isRejected,
    get applicationData() {
      return copy.slice();
    },
  };
}

/** Keeps the last `maxDepartureCount` IDs. */
function trimDepartures(ids: Set<MembershipId> | Map<MembershipId, bigint>): void {
  const [oldestId] = ids.keys();
  if (oldestId && ids.size > maxDepartureCount) ids.delete(oldestId);
}

function settleIdentityFetch({ member, identityKey, identityFetch }: RosterRecord): void {
  if (identityKey) identityFetch?.resolve(identityKey);
  else identityFetch?.reject(new Error(`the identity signature of membership ${member.id} is invalid`));
}
