// What a lobby knows of its room, and the key agreements that it has done, until the first snapshot of its call.

import { mapInBatches, TaskQueue } from "./batches.js";
import { encodeHex } from "./bytes.js";
import { millisecond, second, Timer } from "./clock.js";
import type { Connection } from "./connection.js";
import type { FrameDates } from "./dating.js";
import { convertToError, ServerError } from "./errors.js";
import { Deferred } from "./events.js";
import type { LobbyRoster, Member, Reply } from "./generated/rollcall/v1/device_pb.js";
import { MemberKind } from "./generated/rollcall/v1/event_pb.js";
import { computeMembershipId, createMembershipKey, type MembershipId, type MembershipKey } from "./identity.js";
import { startKeyWorkers } from "./key-workers.js";
import { encryptBundle } from "./keyring/bundle.js";
import { Draft } from "./keyring/draft.js";
import type { KeyRing, KeyRingOptions, RosterUpdate } from "./keyring/key-ring.js";
import { PairwiseChannel, PairwiseQueue } from "./keyring/pairwise.js";
import { smallCallSize } from "./keyring/policy.js";
import type { Device } from "./session.js";

const requestInterval = 2 * second;
/** The time after an answer from which the next one is overdue. */
const previewLifetime = 2 * requestInterval;
/** Exceeds the server's waits for a room. A request gets no answer if the leader is lost. */
const requestTimeout = 10 * second;
/** Counts for all lobbies, since one can replace another on a connection. That numbers its other requests from 1. */
let lastRequestId = 2 ** 31;
/** Stands for the own membership, which has no handle before its snapshot. */
const draftHandle = 2 ** 32 - 1;
const maxCallSize = 24_000;

/** What a lobby may see of its room's call. It is renewed every 2 s, and has an `error` once an answer is 2 s overdue. */
export interface Preview {
  /** False while the home server has no roster, because it cannot enter the room without its user. */
  readonly isKnown: boolean;
  readonly memberCount: number;
  /**
   * Whether the user may read the roster. `members` is empty otherwise, and for a listener has only the senders,
   * recorders and captioners.
   */
  readonly hasNames: boolean;
  readonly members: readonly Pick<Member, "userId" | "deviceId" | "isSender" | "name" | "kind" | "applicationData">[];
  /** It does not depend on `hasNames`. */
  readonly hasRecorder: boolean;
  /** Whether `join_call_level` would refuse the user now. It and `maySend` need `isKnown`. */
  readonly isClosed: boolean;
  /** Whether the room's stage would let the user send. */
  readonly maySend: boolean;
  /**
   * The last refusal, the lack of an answer, or what has ended the lobby. It asks again unless a refusal is not
   * retryable. A join works in any case, and is decided by itself.
   */
  readonly error: Error | undefined;
}

export const emptyPreview: Preview = {
  isKnown: false,
  memberCount: 0,
  hasNames: false,
  members: [],
  hasRecorder: false,
  isClosed: false,
  maySend: true,
  error: undefined,
};

interface ListedMember {
  readonly member: Member;
  /** Undefined without names. */
  readonly id: MembershipId | undefined;
  readonly channel: PairwiseChannel;
}

export class LobbyRoom {
  /** Settles at the first answer, once its key agreements are done. */
  readonly prepared = new Deferred<Preview>();
  /** Set once the user ID is known. It serves one membership. */
  key: (MembershipKey & { readonly queue: PairwiseQueue }) | undefined;
  #error: Error | undefined;
  /** The last answer without its members. */
  #roster: (Omit<LobbyRoster, "members" | "$typeName"> & Pick<FrameDates, "writtenAt" | "convertTime">) | undefined;
  #membersByHandle = new Map<number, ListedMember>();
  /** The same members, by their public keys in hexadecimal. */
  #membersByKey = new Map<string, ListedMember>();
  #connection: Connection | undefined;
  #requestId = 0;
  #isStopped = false;
  #joinCount = 0;
  #draft: Draft | undefined;
  readonly #timer: Timer;
  readonly #expiryTimer: Timer;
  readonly #queue = new TaskQueue((error) => this.#fail(convertToError(error)));

  constructor(
    private readonly device: Device,
    readonly roomId: string,
    private readonly isSender: boolean,
    private readonly onChange: () => void,
  ) {
    this.#timer = new Timer(device.clock, () => this.#sendRequest());
    this.#expiryTimer = new Timer(device.clock, () => {
      if (this.#error) return;
      this.#error = new Error("the preview is out of date, because the server does not answer");
      this.onChange();
    });
  }

  getPreview(): Preview {
    const { isKnown, memberCount, hasNames, isClosed } = this.#roster ?? emptyPreview;
    const maySend = !this.#roster?.forbidsSending;
    const listed = Array.from(this.#membersByHandle.values(), ({ member }) => member);
    const hasRecorder = listed.some(({ kind }) => kind === MemberKind.RECORDER);
    const members = (hasNames ? listed : []).map(({ userId, deviceId, isSender, name, kind, applicationData }) => ({
      name,
      kind,
      userId,
      deviceId,
      isSender,
      applicationData: applicationData.slice(),
    }));
    return { isKnown, memberCount, hasNames, members, hasRecorder, isClosed, maySend, error: this.#error };
  }

  /** Starts the requests on a connection that has had its Welcome. */
  start(connection: Connection): void {
    this.#connection = connection;
    this.#sendRequest();
  }

  /** Ends the requests. The agreements that have started go on. */
  stop(): void {
    this.#isStopped = true;
    this.#expiryTimer.stop();
    this.#timer.stop();
    this.prepared.reject(new Error("the lobby has ended, or a join has taken it"));
  }

  handleReply({ requestId, result }: Reply): void {
    if (requestId !== this.#requestId || result.case !== "error") return;
    const refusal = new ServerError(result.value);
    if (!refusal.isRetryable) {
      this.#fail(refusal);
      return;
    }
    this.#error = refusal;
    this.#timer.start(Math.max(refusal.retryAfterMs * millisecond, requestInterval / 2));
    this.onChange();
  }

  handleRoster(roster: LobbyRoster, dates: FrameDates): void {
    if (roster.requestId !== this.#requestId) return;
    this.#timer.stop();
    void this.#queue.add(() => this.#applyRoster(roster, dates));
  }

  #sendRequest(): void {
    if (this.#isStopped) return;
    const { version, hasNames = false } = this.#roster ?? {};
    const value = { roomId: this.roomId, omitsListeners: !this.isSender, hasNames, ...(version && { version }) };
    this.#connection?.send({ case: "lobbyRequest", value }, (this.#requestId = ++lastRequestId));
    this.#timer.start(requestTimeout);
  }

  #fail(error: Error): void {
    this.#timer.stop();
    this.#discardRoster();
    this.#error = error;
    this.prepared.reject(error);
    this.onChange();
  }

  #discardRoster(): void {
    this.#roster = undefined;
    this.#membersByHandle = new Map();
    this.#membersByKey = new Map();
  }

  /** Changes the roster in one step after its last `await`, so that a join never sees a part of an answer. */
  async #applyRoster({ members, ...roster }: LobbyRoster, { writtenAt, convertTime }: FrameDates): Promise<void> {
    const { roomId } = this;
    if (roster.memberCount > smallCallSize) startKeyWorkers();
    const key = this.key ?? (await createMembershipKey(roomId, this.device));
    const ids = roster.hasNames ? await mapInBatches(members, (member) => computeMembershipId(roomId, member)) : [];
    // The answer to a later request is a difference from the roster before this one, and so omits some leaves (P4).
    if (this.#isStopped || roster.requestId !== this.#requestId) return;
    this.key ??= { ...key, queue: new PairwiseQueue({ roomId, id: key.id, privateKey: key.privateKey }) };
    const { queue } = this.key;
    const previousByKey = this.#membersByKey;
    if (roster.isComplete) this.#discardRoster();
    for (const handle of roster.removedHandles) {
      const removed = this.#membersByHandle.get(handle);
      if (removed) this.#membersByKey.delete(encodeHex(removed.member.publicKey));
      this.#membersByHandle.delete(handle);
    }
    members.forEach((member, index) => {
      const [id, encodedKey] = [ids[index], encodeHex(member.publicKey)];
      const known = previousByKey.get(encodedKey)?.channel;
      const channel = known?.bindPeer(id) ?? new PairwiseChannel(queue, id, member.publicKey);
      channel.prepareKeys();
      this.#membersByHandle.set(member.handle, { member, id, channel });
      this.#membersByKey.set(encodedKey, { member, id, channel });
    });
    if (this.#membersByHandle.size > maxCallSize || this.#membersByHandle.has(draftHandle))
      throw new Error(`the lobby's roster has an invalid handle, or over ${maxCallSize} members`);
    this.#roster = { ...roster, writtenAt, convertTime };
    this.#error = undefined;
    this.#timer.start(requestInterval);
    this.#expiryTimer.start(previewLifetime);
    void queue.waitUntilIdle().then(() => this.prepared.resolve(this.getPreview()));
    this.onChange();
  }

  /** Returns the ID of a member that the lobby has seen with the same names. */
  findId({ userId, deviceId, publicKey }: Member): MembershipId | undefined {
    const listed = this.#roster?.hasNames ? this.#membersByKey.get(encodeHex(publicKey)) : undefined;
    return listed?.member.userId === userId && listed.member.deviceId === deviceId ? listed.id : undefined;
  }

  /** Returns the channel whose agreement the lobby has started, unless another member has copied its public key. */
  findChannel(id: MembershipId, publicKey: Uint8Array): PairwiseChannel | undefined {
    return this.#membersByKey.size > 0 ? this.#membersByKey.get(encodeHex(publicKey))?.channel.bindPeer(id) : undefined;
  }

  /**
   * Must follow each Join. After the first, it draws and sends the first key if the lobby has every member's name, from
   * which the pairwise keys are derived.
   */
  async sendFirstKey(connection: Connection, ringOptions: KeyRingOptions, isSender: boolean): Promise<void> {
    const roster = this.#roster;
    if (++this.#joinCount > 1 || !roster?.hasNames || !isSender || !this.isSender || connection !== this.#connection)
      return;
    const { userId, deviceId, findPin } = this.device;
    // A pinned member proves its identity only after the snapshot. The own device's earlier membership is about to be
    // replaced.
    const members: RosterUpdate["members"][number][] = [...this.#membersByHandle.values()].flatMap(({ member, id }) =>
      id && !findPin(member.userId, member.deviceId) && (member.userId !== userId || member.deviceId !== deviceId)
        ? [{ ...member, id, isSender: false, isBlocked: false }]
        : [],
    );
    const own = { id: ringOptions.id, handle: draftHandle, origin: roster.ownOrigin, publicKey: new Uint8Array() };
    members.push({ ...own, isSender: true, isBlocked: false });
    const confirmations = roster.confirmations.map(({ origin, confirmedAtUs }) => ({
      origin,
      linkEpoch: 0,
      confirmedAt: roster.convertTime(confirmedAtUs),
    }));
    this.#draft = new Draft(ringOptions, { writtenAt: roster.writtenAt, removals: [], members, confirmations });
    for (const plan of this.#draft.bundles) {
      const value = { replicaId: roster.version?.replicaId ?? 0n, bundle: await encryptBundle(plan) };
      connection.send({ case: "lobbyBundle", value });
    }
  }

  /** Passes the first key to `ring`, which has just applied its first snapshot, and releases the roster. */
  finish(ring: KeyRing, replicaId: bigint): void {
    this.#draft?.moveTo(ring, this.#joinCount === 1 && replicaId === this.#roster?.version?.replicaId);
    this.#draft = undefined;
    this.#discardRoster();
  }
}
