import { mapInBatches, TaskQueue, yieldToEventLoop } from "./batches.js";
import type { Bytes } from "./bytes.js";
import { type Clock, millisecond, second, Timer } from "./clock.js";
import type { Connection } from "./connection.js";
import type { FrameDates } from "./dating.js";
import type { IdentityList, Member, RosterDelta, RosterSnapshot } from "./generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "./generated/rollcall/v1/event_pb.js";
import {
  computeMembershipId,
  createMembershipKey,
  exportPublicKey,
  type MembershipId,
  signMembership,
} from "./identity.js";
import { startKeyWorkers } from "./key-workers.js";
import { encryptBundle } from "./keyring/bundle.js";
import type { KeyRecord } from "./keyring/key-records.js";
import { KeyRing, type KeyRingOptions, type RosterUpdate } from "./keyring/key-ring.js";
import { MessageWindows } from "./keyring/message-cipher.js";
import type { LocalKey } from "./keyring/pairwise-cipher.js";
import { smallCallSize } from "./keyring/policy.js";
import { firstKeyTimeout } from "./keyring/policy.js";
import type { BundlePlan } from "./keyring/sender.js";
import { HeldMembers, maxFrameAge, type RosterDates, showsOwnMembership } from "./late-frames.js";
import type { LobbyRoom } from "./lobby-room.js";
import { type FindPin, Roster, type RosterRecord } from "./roster.js";
import { decodeStageRole, emptyQueue, maySend, type StageRole } from "./stage.js";

const identityRetryInterval = 2 * second;
/** How long a member that is already in the call has to prove a new pin. */
const pinTimeout = 2 * second;
const maxPinReportSize = 64;
const maxUint32 = 2 ** 32 - 1;
const unmoderatedReasons = [
  LeaveReason.HANG_UP,
  LeaveReason.LEASE_EXPIRED,
  LeaveReason.REPLACED,
  LeaveReason.ENTRY_EXPIRED,
];

export const encodeAge = (age: number): number => Math.min(Math.floor(age / millisecond), maxUint32);

export interface MembershipOptions {
  readonly roomId: string;
  readonly userId: string;
  readonly deviceId: string;
  readonly identityKey: CryptoKeyPair;
  readonly clock: Clock;
  readonly findPin: FindPin;
  readonly leftIds: Set<MembershipId>;
  /** The lobby whose key pair the membership takes, if it has one. */
  readonly lobby?: LobbyRoom | undefined;
  readonly sendKeepAlive: () => void;
  /** Whether a new sender may encrypt before the members have its key. */
  readonly skipsFirstKeyWait: () => boolean;
  /** Runs after each poll, when the roster or the own key may have changed. */
  readonly onChange: () => void;
  /** Runs when a key of the member `id` has arrived, or a pin has blocked or unblocked it. */
  readonly onKeyChange: (id: MembershipId) => void;
  readonly onError: (error: unknown) => void;
}

type IdentifiedMember = Member & { readonly id: MembershipId };

/** What a Join says about the membership. */
interface Credentials {
  readonly publicKey: Bytes;
  readonly identityKey: Bytes;
  readonly identitySignature: Bytes;
}

/**
 * One stay in a call: it feeds the server's messages to the roster and the key ring, and sends what
 * the ring asks for. The owner awaits each asynchronous handler before it calls the next one.
 */
export class Membership {
  readonly roster: Roster;
  readonly ring: KeyRing;
  readonly messageWindows = new MessageWindows();
  hasHadSnapshot = false;
  /** The size of the whole roster while `roster` is a summary of it, and otherwise zero. */
  summaryCount = 0;
  /** The last StageState. */
  queue = emptyQueue;
  /** The version of the roster. It is zero if a resume needs a snapshot. */
  rosterVersion = { replicaId: 0n, counter: 0n };
  /** The connection on which the ring's handles are valid. Each snapshot makes a new object. */
  #attachment: { readonly connection: Connection; pinReport?: string } | undefined;
  /**
   * When the server wrote the last snapshot or delta with a confirmation. Until the first one, when the key pair was
   * generated.
   */
  #confirmedAt: number;
  /**
   * When the device wrote the last keep-alive that the server has applied, or zero if the server has not reported one.
   */
  #leaseStartedAt = 0;
  #isStopped = false;
  readonly #held = new HeldMembers<IdentifiedMember>();
  /** When `#held` last caused a keep-alive. */
  #confirmationRequestedAt = 0;
  /** Whether the own roster entry was a listener at the last poll. */
  #isListener = false;
  /** Finite while a former listener waits for the delivery of its first key. */
  #firstKeyDeadline = Infinity;
  /** Set while a request for identities is in flight. Further ones wait for its answer. */
  #isAwaitingIdentities = false;
  #wakeAt = Infinity;
  readonly #wakeTimer: Timer;
  readonly #identityTimer: Timer;
  /** Keeps bundles in the order in which the ring planned them. */
  readonly #bundleQueue: TaskQueue;
  readonly #ringOptions: KeyRingOptions;

  private constructor(
    private readonly options: MembershipOptions,
    readonly id: MembershipId,
    readonly credentials: Credentials,
    privateKey: CryptoKey,
  ) {
    const { roomId, clock } = options;
    const drawRandomBytes = (size: number) => crypto.getRandomValues(new Uint8Array(size));
    this.#ringOptions = {
      roomId,
      id,
      privateKey,
      getTime: () => clock.getTime(),
      getActiveTime: () => clock.getActiveTime(),
      drawRandomBytes,
      queue: options.lobby?.key?.queue,
      findChannel: (peerId, publicKey) => options.lobby?.findChannel(peerId, publicKey),
    };
    this.ring = new KeyRing(this.#ringOptions);
    this.roster = new Roster(id, options.findPin, options.leftIds);
    this.#confirmedAt = clock.getTime();
    this.#wakeTimer = new Timer(clock, () => this.poll());
    this.#identityTimer = new Timer(clock, () => this.#repeatIdentityRequest());
    this.#bundleQueue = new TaskQueue(options.onError);
  }

  static async create(options: MembershipOptions): Promise<Membership> {
    const { id, publicKey, privateKey } = options.lobby?.key ?? (await createMembershipKey(options.roomId, options));
    const identityKey = await exportPublicKey(options.identityKey);
    const identitySignature = await signMembership(options.identityKey, id);
    return new Membership(options, id, { publicKey, identityKey, identitySignature }, privateKey);
  }

  get localKey(): LocalKey {
    return this.#ringOptions;
  }

  /** Whether the application may use the own key. */
  get canSend(): boolean {
    return this.ring.isSender && !this.#isListener && this.#firstKeyDeadline === Infinity;
  }

  /** It is "speaker" until the first snapshot. */
  get stageRole(): StageRole {
    return this.roster.ownMember?.stageRole ?? "speaker";
  }

  /** Whether the roster lacks members because their frames were late. */
  get hasHeldMembers(): boolean {
    return this.#held.hasLateMember || this.roster.isOwnHeld;
  }

  isAttached(connection: Connection | undefined): boolean {
    return connection !== undefined && this.#attachment?.connection === connection;
  }

  /** Returns the `unconfirmedMs` of a Join. */
  getUnconfirmedMs(): number {
    return encodeAge(this.options.clock.getTime() - this.#confirmedAt);
  }

  /**
   * Returns the `leaseAgeMs` of a Join, rounded up. It is zero if the server has not reported an applied keep-alive.
   */
  getLeaseAgeMs(): number {
    return this.#leaseStartedAt && encodeAge(this.options.clock.getTime() - this.#leaseStartedAt + millisecond);
  }

  /** Invalidates the handles. It must precede each Join. */
  detach(): void {
    this.#attachment = undefined;
  }

  /** Must be called with each Join. Its work starts after the present task has written that Join. */
  sendFirstKey(connection: Connection, isSender: boolean): void {
    const { lobby } = this.options;
    if (!lobby || this.hasHadSnapshot) return;
    // Not in `#bundleQueue`, where a repeated Join would be counted only after the first one's encryption.
    Promise.resolve()
      .then(() => lobby.sendFirstKey(connection, this.#ringOptions, isSender))
      .catch(this.options.onError);
  }

  /** Ends all sending. The received keys go on decrypting. */
  stop(): void {
    this.#isStopped = true;
    this.detach();
    this.#wakeTimer.stop();
    this.#identityTimer.stop();
  }

  async applySnapshot(connection: Connection, snapshot: RosterSnapshot, dates: FrameDates): Promise<void> {
    const members = await this.#identifyMembers(snapshot.members);
    const ids = new Set(members.map((member) => member.id));
    if (this.#isStopped) return;
    if (!ids.has(this.id)) throw new Error(`the server's snapshot lacks the own membership ${this.id}`);
    if (snapshot.isSummary) this.#checkSummary(members);
    this.summaryCount = snapshot.isSummary ? Math.max(snapshot.memberCount, 1) : 0;
    this.roster.retainMembers(ids, snapshot.isSummary);
    this.#held.clear();
    const selected = this.#selectMembers(members, snapshot, dates);
    this.ring.applySnapshot(this.#applyToRoster({ ...snapshot, removals: [] }, selected.members, dates));
    this.options.lobby?.finish(this.ring, snapshot.version?.replicaId ?? 0n);
    this.#attachment = { connection };
    this.hasHadSnapshot = true;
    this.rosterVersion = { replicaId: snapshot.version?.replicaId ?? 0n, counter: snapshot.version?.counter ?? 0n };
    this.#repeatIdentityRequest();
    // In a large call, applying the snapshot and the poll that follows are each long, so they get separate tasks.
    if (members.length > smallCallSize) await yieldToEventLoop();
  }

  /** Applies the delta that answers a resume in place of a snapshot. */
  async applyResume(connection: Connection, delta: RosterDelta, dates: FrameDates): Promise<void> {
    this.ring.resume();
    await this.applyDelta(delta, dates);
    if (this.#isStopped) return;
    this.#attachment = { connection };
    this.#repeatIdentityRequest();
  }

  forgetVersion(): void {
    this.rosterVersion = { replicaId: 0n, counter: 0n };
  }

  async applyDelta(delta: RosterDelta, dates: FrameDates): Promise<void> {
    const members = await this.#identifyMembers(delta.members);
    if (this.#isStopped) return;
    if (this.summaryCount > 0) {
      this.#checkSummary(members);
      this.summaryCount = delta.memberCount || this.summaryCount;
      this.roster.addDepartures(delta.departedPrefixes, delta.departureProofs);
    }
    for (const { handle } of delta.removals) this.#held.delete(handle);
    const selected = this.#selectMembers(members, delta, dates);
    this.ring.applyDelta(this.#applyToRoster(delta, selected.members, dates));
    if (selected.keys.length > 0) void this.receiveKeys(selected.keys);
    this.rosterVersion.counter = delta.counter || this.rosterVersion.counter;
    this.requestIdentities();
  }

  /** A sender's keys would miss the members outside a summary, and it would miss their leaves. */
  #checkSummary(members: IdentifiedMember[]): void {
    if (members.some(({ id, isSender }) => isSender && id === this.id))
      throw new Error("the server makes the device a sender, which needs the whole roster, but sends a summary");
  }

  /** Resolves once `records` are installed, or held with their senders. */
  async receiveKeys(records: readonly KeyRecord[]): Promise<void> {
    this.#held.holdKeys(records);
    await this.ring.receiver.receiveKeys(records, ({ sender }) => this.options.onKeyChange(sender));
    if (this.ring.requester.hasRequests) this.poll();
  }

  async applyIdentities({ identities }: IdentityList): Promise<void> {
    for (const record of await mapInBatches(identities, (identity) => this.roster.setIdentity(identity))) {
      if (record) this.#enforcePin(record);
    }
    this.#isAwaitingIdentities = false;
    if (this.roster.listUnverifiedRecords().length === 0) this.#identityTimer.stop();
    this.requestIdentities();
  }

  /** Applies a change of the pin of one device. */
  applyPin(userId: string, deviceId: string): void {
    for (const record of this.roster.listRecords()) {
      if (record.member.userId !== userId || record.member.deviceId !== deviceId) continue;
      this.#deferPin(record);
      this.#enforcePin(record);
      this.requestIdentities();
    }
    this.poll();
  }

  /**
   * Keeps a new pin from blocking a member while its identity is fetched, which would lose frames of both devices.
   * The member has the present keys anyway.
   */
  #deferPin(record: RosterRecord): void {
    if (record.isBlocked || record.isPinDeferred || record.identityKey !== undefined) return;
    record.isPinDeferred = true;
    new Timer(this.options.clock, () => {
      record.isPinDeferred = false;
      if (this.#isStopped || this.roster.getMember(record.member.id) !== record.member) return;
      this.#enforcePin(record);
      this.poll();
    }).start(pinTimeout);
  }

  #enforcePin(record: RosterRecord): void {
    const wasBlocked = record.isBlocked;
    const isBlocked = this.roster.checkPin(record);
    this.ring.setBlocked(record.handle, isBlocked);
    if (isBlocked !== wasBlocked) this.options.onKeyChange(record.member.id);
  }

  /** Asks for the identities that are needed and not yet requested, and repeats that until they have arrived. */
  requestIdentities(): void {
    if (this.#isAwaitingIdentities || !this.#attachment) return;
    const records = this.roster.listUnverifiedRecords().filter((record) => !record.isIdentityRequested);
    if (records.length === 0) return;
    for (const record of records) record.isIdentityRequested = true;
    this.#isAwaitingIdentities = true;
    const members = records.map((record) => record.handle);
    this.#attachment.connection.send({ case: "identityRequest", value: { members } });
    this.#identityTimer.start(identityRetryInterval);
  }

  #repeatIdentityRequest(): void {
    for (const record of this.roster.listUnverifiedRecords()) record.isIdentityRequested = false;
    this.#isAwaitingIdentities = false;
    this.requestIdentities();
  }

  /** Makes sure of a poll within `delay`. */
  schedulePoll(delay: number): void {
    const wakeAt = this.options.clock.getTime() + delay;
    if (this.#isStopped || (this.#wakeTimer.isRunning && this.#wakeAt <= wakeAt)) return;
    this.#wakeAt = wakeAt;
    this.#wakeTimer.start(delay);
  }

  /** Sends what the ring asks for in one frame, once that is encrypted and `acknowledgement` has been queued. */
  poll(acknowledgement?: Promise<void>): void {
    if (this.#isStopped) return;
    const { bundles, requests, needsKeepAlive, wakeAt: ringWakeAt } = this.ring.poll();
    this.#awaitFirstKey();
    const wakeAt = Math.min(ringWakeAt, this.#firstKeyDeadline);
    const connection = this.#attachment?.connection;
    const sealings = bundles.map((bundle) =>
      this.#enqueueBundle({ ...bundle, canDeferReport: bundle.canDeferReport && this.canSend }),
    );
    this.#enqueuePinReport();
    for (const value of requests) connection?.enqueue({ case: "keyRequest", value });
    void Promise.all([acknowledgement, ...sealings]).then(() => connection?.flush());
    if (needsKeepAlive) this.options.sendKeepAlive();
    // An earlier timer is left to run: it costs one idle poll, and a new one costs a message to the worker.
    if (wakeAt < Infinity) this.schedulePoll(wakeAt - this.options.clock.getTime());
    this.options.onChange();
  }

  /** Tells the home server which members contradict a pin, if that has changed. */
  #enqueuePinReport(): void {
    const [attachment, { rejectedRecords }] = [this.#attachment, this.roster];
    if (!attachment || (rejectedRecords.size === 0 && !attachment.pinReport)) return;
    const rejectedMembers = Array.from(rejectedRecords, ({ handle }) => handle).slice(0, maxPinReportSize);
    if (attachment.pinReport === rejectedMembers.join()) return;
    attachment.pinReport = rejectedMembers.join();
    attachment.connection.enqueue({ case: "pinReport", value: { rejectedMembers } });
  }

  /** Keeps a listener that has become a sender from encrypting until the members have its key (P5). */
  #awaitFirstKey(): void {
    const now = this.options.clock.getTime();
    if (this.#isListener && this.ring.isSender) this.#firstKeyDeadline = now + firstKeyTimeout;
    this.#isListener = this.hasHadSnapshot && !this.ring.isSender;
    const isReported = this.ring.sender.current?.reportIds.size === 0;
    if (this.#isListener || isReported || this.options.skipsFirstKeyWait() || now >= this.#firstKeyDeadline)
      this.#firstKeyDeadline = Infinity;
  }

  /** Drops the bundle if its handles become invalid. The next resume makes the ring plan it again. */
  async #enqueueBundle(plan: BundlePlan): Promise<void> {
    const attachment = this.#attachment;
    if (!attachment) return;
    await this.#bundleQueue.add(async () => {
      if (this.#attachment !== attachment || attachment.connection.isClosed) return;
      const bundle = await encryptBundle(plan);
      if (this.#attachment === attachment) attachment.connection.enqueue({ case: "keyBundle", value: bundle });
    });
  }

  #identifyMembers(members: Member[]): Promise<IdentifiedMember[]> {
    // In a small call, all key agreements take less time than the start of a worker.
    if (this.ring.memberCount + members.length > smallCallSize) startKeyWorkers();
    return mapInBatches(members, async (member) => {
      const id = this.options.lobby?.findId(member) ?? (await computeMembershipId(this.options.roomId, member));
      if (member.isSender) this.ring.prepareSender(id, member.publicKey);
      return Object.assign(member, { id });
    });
  }

  #selectMembers(
    members: IdentifiedMember[],
    { confirmations, ages, removals = [] }: RosterDates & Partial<Pick<RosterDelta, "removals">>,
    dates: FrameDates,
  ) {
    const now = this.options.clock.getTime();
    const removedHandles = new Set(removals.map(({ handle }) => handle));
    const isInRoster = ({ id }: IdentifiedMember) => id === this.id || this.roster.keepsMember(id, removedHandles);
    const selected = this.#held.selectMembers(members, { confirmations, ages }, isInRoster, dates, now);
    // A server answers a keep-alive without confirmations if it has no roster for the device, as after the end of its membership.
    const isFromRoster = !this.hasHadSnapshot || confirmations.length > 0;
    if (isFromRoster && showsOwnMembership({ confirmations }, dates, now)) this.roster.releaseOwnMember();
    else if (!this.hasHadSnapshot) this.roster.isOwnHeld = true;
    if (
      (this.#held.size > 0 || this.roster.isOwnHeld) &&
      now - dates.writtenAt > maxFrameAge &&
      dates.writtenAt >= this.#confirmationRequestedAt
    ) {
      this.#confirmationRequestedAt = now;
      // Its answer has the confirmations for the held members.
      this.options.sendKeepAlive();
    }
    return selected;
  }

  /** Applies a delta to the roster, and returns it in the ring's form. */
  #applyToRoster(
    { removals, confirmations, keepAliveAtUs }: Pick<RosterDelta, "removals" | "confirmations" | "keepAliveAtUs">,
    members: IdentifiedMember[],
    { writtenAt, convertTime }: FrameDates,
  ): RosterUpdate {
    for (const { handle, reason, departureProof } of removals) this.roster.removeMember(handle, reason, departureProof);
    if (confirmations.length > 0) this.#confirmedAt = Math.max(this.#confirmedAt, writtenAt);
    this.#leaseStartedAt = Math.max(this.#leaseStartedAt, convertTime(keepAliveAtUs));
    return {
      writtenAt,
      removals: removals.map(({ handle, reason, confirmedAtUs, arrivedAtUs }) => ({
        arrivedAt: arrivedAtUs ? convertTime(arrivedAtUs) : writtenAt,
        handle,
        isModerated: !unmoderatedReasons.includes(reason),
        mayReturn: reason === LeaveReason.ENTRY_EXPIRED,
        confirmedAt: convertTime(confirmedAtUs),
      })),
      members: members
        .filter(({ id }) => !this.roster.hasLeft(id))
        .map((member) =>
          Object.assign(member, {
            isBlocked: this.roster.setMember(member.id, member),
            maySend: maySend(decodeStageRole(member.stageRole)),
          }),
        ),
      confirmations: confirmations.map(({ origin, confirmedAtUs, linkEpoch, refusesBuckets }) => ({
        origin,
        linkEpoch,
        refusesBuckets,
        confirmedAt: convertTime(confirmedAtUs),
      })),
    };
  }
}
