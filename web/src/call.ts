import { clone } from "@bufbuild/protobuf";
import { bindMethods } from "./bind.js";
import { type Bytes, copyBytes } from "./bytes.js";
import { millisecond, second } from "./clock.js";
import { Diagnostician, type Diagnostics } from "./diagnostics.js";
import { FrameError, type FrameErrorCode } from "./errors.js";
import { Emitter } from "./events.js";
import { type ExportedKey, type ExportedSenderKey, exportKey, reservedCounterCount } from "./exported-key.js";
import { type Receipt, ReceiptSchema } from "./generated/rollcall/v1/common_pb.js";
import { HandChange } from "./generated/rollcall/v1/device_pb.js";
import type { LeaveReason } from "./generated/rollcall/v1/event_pb.js";
import { HeldFrames } from "./held-frames.js";
import { computeSafetyCode, computeSenderCode, type MembershipId } from "./identity.js";
import { getTrack } from "./keyring/media-key.js";
import type { Generation } from "./keyring/state.js";
import type { Lobby } from "./lobby.js";
import { MemberHistory } from "./member-history.js";
import type { Membership } from "./membership.js";
import type { MessageResult, ReceivedMessage, SendOptions } from "./messages.js";
import { type RoomState, RoomStateHolder } from "./room-state.js";
import type { Member, RosterChange } from "./roster.js";
import type { RosterPage, RosterQuery } from "./roster-queries.js";
import { type Device, type Entry, Session, type SessionListener } from "./session.js";
import { decodeHeader } from "./sframe.js";
import { fetchSfuTicket, type SfuTicket, type SfuTicketOptions } from "./sfu-ticket.js";
import { Speaker } from "./speaker.js";
import { emptyQueue, maySend, type Stage, updateStage } from "./stage.js";

const maxApplicationDataSize = 256;
/** Frames that lack their keys within this time share one key request. */
const keyRequestDelay = 20 * millisecond;
const lateFramesMessage = "the server's frames arrive too late to show that a new member is still in the call";

export interface EntryOptions {
  /** Lets the device encrypt. A listener distributes no keys, so it costs the call far less. */
  readonly isSender?: boolean;
  /** At most 256 bytes that all members and their servers can read. */
  readonly applicationData?: Uint8Array;
}

export interface JoinOptions extends EntryOptions {
  /**
   * Limits a listener's roster to the senders, the moderators and itself; see `getRosterSize` and `queryRoster`. The
   * roster is whole from the moment the device is a sender.
   */
  readonly prefersSummary?: boolean;
}

export interface RosterSize {
  /** That of the whole roster. With a summary it is up to 4 s old. */
  readonly memberCount: number;
  /** Whether `getRoster` has only the senders, the moderators and the device itself. */
  readonly isSummary: boolean;
}

/** @internal */
export interface RejoinOptions extends JoinOptions {
  /** From `Call.leaveForRejoin`. The join ends if a moderator has removed that membership, or ended its call. */
  readonly previousPublicKey?: Bytes | undefined;
  /** From `Call.getRejoinContext`. */
  readonly rejoinContext?: Uint8Array | undefined;
}

/** An encrypted frame and the membership that sent it. The application carries both. */
export interface Frame {
  readonly sender: MembershipId;
  readonly data: Bytes;
}

export interface CallState {
  /** "joining" recurs on an automatic rejoin. While "reconnecting", media continues as long as keys are valid. */
  readonly phase: "joining" | "joined" | "reconnecting" | "leaving" | "ended";
  /** The device is a sender with no valid key, so `encrypt` fails. */
  readonly isMuted: boolean;
  /** Why the previous membership ended, while the device rejoins and once the call has ended. */
  readonly reason: LeaveReason;
  /** The last failure while joining or reconnecting, and the cause once ended, unless that is a hang-up. */
  readonly error: Error | undefined;
}

export interface CallEvents {
  state: CallState;
  /** The changes of one server message, in order. The end of the call produces none. */
  roster: readonly RosterChange[];
  rosterSize: RosterSize;
  /** A message of another member. While there is no listener, its sender gets no receipt and repeats it. */
  message: ReceivedMessage;
  /** The room's name, lock, settings or levels have become known, or have changed. */
  room: RoomState;
  /** The device's role or the queue of hands has changed. */
  stage: Stage;
  /** The own key or its validity has changed, so it must be exported again. Adding a listener emits it too. */
  senderKey: undefined;
  /** The keys of this sender must be exported again: one has arrived, its pin or `maySend` has changed, the clock has jumped, or the call is closed. */
  receiverKey: MembershipId;
}

/** A device's participation in one call, across reconnections and rejoins. Get one from a Client. */
export class Call {
  readonly #events = new Emitter<CallEvents>();
  readonly #device: Device;
  readonly #roomId: string;
  readonly #session: Session;
  readonly #speaker: Speaker;
  readonly #heldFrames: HeldFrames<MembershipId, Bytes>;
  readonly #history = new MemberHistory();
  readonly #diagnostician = new Diagnostician();
  readonly #room = new RoomStateHolder((state) => this.#events.emit("room", state));
  /** The last result of `getState`. */
  #state: CallState | undefined;
  /** The last result of `getRoster`. */
  #roster: Member[] = [];
  /** The last result of `getRosterSize`. */
  #rosterSize: RosterSize = { memberCount: 0, isSummary: false };
  #publishedSize = this.#rosterSize;
  /** The last result of `getStage`. */
  #stage = updateStage(undefined, "speaker", emptyQueue);
  #publishedStage = this.#stage;
  #publishedState: CallState | undefined;
  #publishedKey = "";
  readonly #sendingListeners = new Set<(isAllowed: boolean) => void>();
  /** What `#sendingListeners` were last told. */
  #wasSendingAllowed = false;
  /** The clock's suspended time at the last `#handleSuspend`. */
  #suspendedTime: number;

  /** @internal */
  constructor(device: Device, roomId: string, options: RejoinOptions, lobby: Lobby | undefined) {
    bindMethods(this, Call.prototype);
    this.#device = device;
    this.#roomId = roomId;
    this.#suspendedTime = device.clock.getTime() - device.clock.getActiveTime();
    const entry = { isSender: false, applicationData: new Uint8Array(), ...copyEntryFields(options) };
    const listener: SessionListener = {
      handleChange: () => this.#publishChanges(),
      handleKey: (sender) => {
        this.#heldFrames.retryFrames(sender);
        this.#events.emit("receiverKey", sender);
      },
      handleRoomState: (state) => this.#room.applyMessage(state),
      acceptsMessages: () => this.#events.hasListener("message"),
      handleMessage: (message) => this.#events.emit("message", message),
      handleExpiry: (membership) => {
        membership.roster.retainMembers(new Set(), false);
        this.#publishChanges(membership);
      },
    };
    const [previousPublicKey, rejoinContext] = [options.previousPublicKey, options.rejoinContext].map(
      (bytes) => bytes && copyBytes(bytes),
    );
    const parts = lobby?.takeParts();
    this.#session = new Session(device, roomId, entry, parts, listener, previousPublicKey, rejoinContext);
    this.#session.prefersSummary = options.prefersSummary ?? false;
    this.#speaker = new Speaker(this.#session, device.clock, () => this.#publishChanges());
    this.#heldFrames = new HeldFrames(device.clock);
    lobby?.followJoin(this.waitJoined());
  }

  /** Adds a listener for later events, and returns a function that removes it. */
  on<Name extends keyof CallEvents>(name: Name, listener: (value: CallEvents[Name]) => void): () => void {
    const removeListener = this.#events.on(name, listener);
    // The first key exists before most listeners are added, so they would otherwise never be told to export it.
    if (name === "senderKey" && this.#publishedKey) this.#events.emit("senderKey", undefined);
    return removeListener;
  }

  /** Returns the same object until the state changes, as React's `useSyncExternalStore` requires. */
  getState(): CallState {
    const [previous, state] = [this.#state, this.#computeState()];
    const isSame =
      previous?.phase === state.phase && previous.isMuted === state.isMuted && previous.reason === state.reason;
    return isSame && previous.error?.message === state.error?.message ? previous : (this.#state = state);
  }

  #computeState(): CallState {
    const { stage, membership, transport, endReason: reason, error } = this.#session;
    if (stage !== "active")
      return { phase: stage, isMuted: false, reason, error: stage === "ended" ? error : undefined };
    const failure =
      error ?? transport.failure ?? (membership?.hasHeldMembers ? new Error(lateFramesMessage) : undefined);
    if (!membership?.hasHadSnapshot)
      return { phase: "joining", isMuted: this.#session.isSender, reason, error: failure };
    const isMuted = membership.ring.isSender && !membership.ring.sender.hasValidKey(this.#device.clock.getTime());
    const isAttached = membership.isAttached(transport.active) || (transport.active?.isMoving && !failure);
    const isResponsive = !transport.failure && isAttached && !membership.hasHeldMembers;
    return {
      phase: isResponsive ? "joined" : "reconnecting",
      isMuted,
      reason,
      error: isResponsive ? undefined : failure,
    };
  }

  /** Returns the same object until the room changes. It is defined once the call has joined. */
  getRoom(): RoomState | undefined {
    return this.#room.state;
  }

  /**
   * Returns the same object until the stage changes. The role is "speaker" before the first join, and does not change
   * during a rejoin or when the call ends.
   */
  getStage(): Stage {
    const membership = this.#getActiveMembership();
    const role = membership?.roster.ownMember?.stageRole ?? this.#stage.role;
    return (this.#stage = updateStage(this.#stage, role, membership?.queue ?? emptyQueue));
  }

  /**
   * Puts the membership at the end of the queue, unless its hand is raised. It needs room version 4. The hand is lowered
   * by `lowerHand`, by a moderator, by getting the floor, and by the end of the membership.
   */
  async raiseHand(signal?: AbortSignal): Promise<void> {
    await this.#session.update({}, HandChange.RAISE, signal).wait(signal);
  }

  async lowerHand(signal?: AbortSignal): Promise<void> {
    await this.#session.update({}, HandChange.LOWER, signal).wait(signal);
  }

  /**
   * Returns the causes of missing media that this device can see now. They change with time alone, so poll it. It sends
   * nothing, and takes time in proportion to the roster.
   */
  getDiagnostics(): Diagnostics {
    const membership = this.#getActiveMembership();
    return this.#diagnostician.diagnoseCall(membership, {
      now: this.#device.clock.getTime(),
      isConnected: this.getState().phase === "joined",
      refusal: membership && this.#findSendRefusal(membership),
    });
  }

  /** Returns the present membership, which changes on a rejoin. */
  getMembershipId(): MembershipId | undefined {
    return this.#session.membership?.id;
  }

  /**
   * Returns the members, the device's own included, in the same array until they change. It is empty while joining and
   * once the call has ended, and may be a summary; see `JoinOptions.prefersSummary`.
   */
  getRoster(): Member[] {
    const records = this.#getActiveMembership()?.roster.listRecords() ?? [];
    // The comparison also notices that a caller has changed the array.
    const isSame =
      records.length === this.#roster.length && records.every(({ member }, index) => member === this.#roster[index]);
    return isSame ? this.#roster : (this.#roster = records.map((record) => record.member));
  }

  getMember(id: MembershipId): Member | undefined {
    return this.#getActiveMembership()?.roster.getMember(id);
  }

  /** Returns 30 digits that are equal on two devices only if their rosters are. It is empty without a whole roster. */
  async getSafetyCode(): Promise<string> {
    return computeSafetyCode(this.getRosterSize().isSummary ? [] : this.getRoster().map((member) => member.id));
  }

  /**
   * Like `getSafetyCode`, but covers only the senders, so a summary gives the same code as the whole roster. It shows
   * who can be heard, and not who can listen. It is empty without a sender.
   */
  async getSenderCode(): Promise<string> {
    return computeSenderCode(this.getRoster().flatMap(({ id, isSender }) => (isSender ? id : [])));
  }

  /** Returns the same object until the size changes. */
  getRosterSize(): RosterSize {
    const { summaryCount = 0, ring } = this.#getActiveMembership() ?? {};
    const [memberCount, isSummary] = [summaryCount || (ring?.memberCount ?? 0), summaryCount > 0];
    const isSame = this.#rosterSize.memberCount === memberCount && this.#rosterSize.isSummary === isSummary;
    return isSame ? this.#rosterSize : (this.#rosterSize = { memberCount, isSummary });
  }

  /**
   * Returns one page of the whole roster. With a summary it asks the home server, and retries until `signal` aborts.
   * The result is for display: it is not kept current, and the safety code does not cover it.
   */
  queryRoster(query: RosterQuery = {}, signal?: AbortSignal): Promise<RosterPage> {
    return this.#session.queries.queryRoster(query, signal);
  }

  /**
   * Seals at most 1,024 bytes for each recipient, and waits up to 15 s for their receipts. It resolves to one result for
   * each, so to none if no moderator is in the call. A recipient gets the message at most once, and overlapping messages
   * in any order. Unless `signal` has aborted, a rejection means that nothing was sent, as above 5 messages a second.
   */
  sendMessage(data: Uint8Array, options: SendOptions): Promise<MessageResult[]> {
    return this.#session.messenger.sendMessage(data, options);
  }

  /** Returns the identity key that signed a member's entry, for display or for `Client.pinIdentity`. */
  async fetchIdentityKey(id: MembershipId, signal?: AbortSignal): Promise<Bytes> {
    const membership = this.#getActiveMembership();
    if (!membership) throw new Error("the device is not in the call");
    const fetch = membership.roster.fetchIdentityKey(id);
    membership.requestIdentities();
    return copyBytes(await fetch.wait(signal));
  }

  /** Returns the device's credential for an SFU. It waits for the join or a rejoin, and retries until `signal` aborts. */
  getSfuTicket(options: SfuTicketOptions = {}): Promise<SfuTicket> {
    return fetchSfuTicket(this, this.#device, this.#roomId, options);
  }

  /** Resolves once the server has acknowledged the present membership, and the roster is complete. */
  async waitJoined(signal?: AbortSignal): Promise<Receipt> {
    return clone(ReceiptSchema, await this.#session.joined.wait(signal));
  }

  /**
   * Changes the given fields of the device's entry. Overlapping calls take effect in their order, also if `signal` aborts first.
   * A listener becomes a sender once the members have its key, or after 5 s. `startSpeaking` does not wait for that.
   * With `isSender: false`, a sender stops encrypting at once, even if the update fails.
   */
  async update(options: EntryOptions, signal?: AbortSignal): Promise<Receipt> {
    const changes = copyEntryFields(options);
    const result = this.#session.update(changes, undefined, signal);
    if (changes.isSender !== undefined) this.#speaker.handleUpdate(changes.isSender);
    return clone(ReceiptSchema, await result.wait(signal));
  }

  /**
   * Makes a listener a sender that does not encrypt yet, so that `startSpeaking` then needs no wait. It resolves once the
   * members have the device's key, or 5 s after its entry has changed. A prepared device costs the call as much as a
   * speaking one, until `stopSpeaking`. It has no effect on a device that is speaking.
   */
  async prepareToSpeak(signal?: AbortSignal): Promise<void> {
    return this.#speaker.prepare().wait(signal);
  }

  /**
   * Resolves once the device may encrypt, and waits for no other member. After `prepareToSpeak`, or within a minute of
   * `stopSpeaking`, that is at once. Otherwise it takes one round trip to the home server, and the first frames can
   * overtake their key: a receiver then needs `decryptOrHold` or `attachReceiver`. If it rejects, as when `signal`
   * aborts first, a device that was not speaking stays muted.
   */
  async startSpeaking(signal?: AbortSignal): Promise<void> {
    return this.#speaker.start(signal);
  }

  /** Makes encryption fail with "not-speaking" until `startSpeaking`. The device becomes a listener a minute later. */
  stopSpeaking(): void {
    this.#speaker.stop();
  }

  /**
   * Stops encrypting at once, hangs up, and ends the call. It retries for up to 20 s. There is no
   * receipt if the device had no membership. The received keys go on decrypting until `close`.
   */
  async leave(signal?: AbortSignal): Promise<Receipt | undefined> {
    const receipt = await this.#session.leave().wait(signal);
    return receipt && clone(ReceiptSchema, receipt);
  }

  /** Drops the connection and the keys. Unless `leave` came first, the membership ends with its lease. */
  close(): void {
    this.#session.close();
  }

  /**
   * Returns a frame that only current members can decrypt, or rejects with a FrameError. Send it at once.
   * Each `track`, from 0 to 255, has its own counters and replay window.
   */
  async encrypt(plaintext: Bytes, track = 0): Promise<Frame> {
    const membership = this.#getSendingMembership();
    const data = await membership.ring.encrypt(copyBytes(plaintext), track).catch((error: unknown) => {
      this.#handleSuspend();
      throw error;
    });
    if (membership !== this.#getSendingMembership()) throw new FrameError("muted");
    return { sender: membership.id, data };
  }

  /** Returns the plaintext of another member's frame, or rejects with a FrameError. It asks for a missing key. */
  async decrypt({ sender, data }: Frame): Promise<Bytes> {
    const { membership } = this.#session;
    if (!membership) throw new FrameError("unknown-sender");
    data = copyBytes(data);
    try {
      const plaintext = await membership.ring.receiver.decrypt(sender, data);
      if (!this.#history.claimTrack(sender, getTrack(decodeHeader(data).counter), "call"))
        throw new FrameError("replay");
      return plaintext;
    } finally {
      if (membership.ring.requester.hasRequests) membership.schedulePoll(keyRequestDelay);
    }
  }

  /**
   * Like `decrypt`, but waits for up to 5 s while the frame's key, its sender or the proof of a pin is unknown, so that
   * the first frames of a new speaker are not lost. A sender's right to send must arrive within 1 s of its frame.
   * A call holds at most 4 MiB, and then gives up the oldest frames. Do not await one result
   * before passing the next frame: those under one key settle in order, and a held frame delays no other.
   */
  async decryptOrHold({ sender, data }: Frame): Promise<Bytes> {
    const frame = { sender, data: copyBytes(data) };
    // The sender's proof of its pin follows its entry by a round trip, and a summary lists it only once it speaks.
    const isProofAwaited = () => this.getMember(sender)?.isRejected === false;
    const decrypt = () =>
      this.decrypt(frame).catch((error: unknown) => {
        // P9: the wait for that proof must not extend the wait for the right to send.
        const isBlocked = error instanceof FrameError && error.code === "rejected-sender";
        throw isBlocked && isProofAwaited() && !this.getMember(sender)?.maySend
          ? new FrameError("not-permitted")
          : error;
      });
    return this.#heldFrames.addFrame(sender, data.byteLength, decrypt, isProofAwaited);
  }

  /**
   * Returns the current key for a FrameEncryptor or another SFrame engine. Export again after each "senderKey".
   * Engines that encrypt at the same time need a `track` each.
   */
  async exportSenderKey(track = 0): Promise<ExportedSenderKey> {
    const membership = this.#getSendingMembership();
    const now = this.#device.clock.getTime();
    const { generation, firstCounter } = membership.ring.sender.reserveCounters(now, track, reservedCounterCount);
    return { ...(await this.#exportGeneration(membership, generation)), firstCounter };
  }

  /**
   * Returns the current key for an engine that draws its own nonces, and has only `stepCount` steps for each generation.
   * @internal
   */
  async exportStepLimitedKey(stepCount: number): Promise<ExportedKey> {
    const membership = this.#getSendingMembership();
    const now = this.#device.clock.getTime();
    const { generation } = membership.ring.sender.reserveCounters(now, 0, 0n);
    const previousValidUntil = generation.validUntil;
    membership.ring.sender.limitSteps(now, stepCount);
    if (generation.validUntil < previousValidUntil) membership.schedulePoll(0);
    return this.#exportGeneration(membership, generation);
  }

  /** Returns the keys that the device holds of one sender, or of all. */
  async exportReceiverKeys(sender?: MembershipId): Promise<ExportedKey[]> {
    const { membership } = this.#session;
    const held = (membership?.ring.receiver.listSenders(sender) ?? []).flatMap((peer) =>
      peer.keys.generations.map((generation) => ({ peer, generation, key: generation.key })),
    );
    const derived = await Promise.all(held.map(async (entry) => ({ ...entry, secret: await entry.key.secret })));
    // A later export, which may have no key to wait for, must not be followed by a right that has ended meanwhile.
    const [now, activeNow] = [this.#device.clock.getTime(), this.#device.clock.getActiveTime()];
    return derived.flatMap(({ peer, generation, key, secret }) => {
      const until = peer.checkDecryption(now);
      if (typeof until !== "number" || membership !== this.#session.membership) return [];
      return exportKey(peer.id, key.index, secret, Math.min(generation.expiresAt - activeNow, until - now));
    });
  }

  /**
   * Hangs up, and returns the `previousPublicKey` with which another Client of this device continues the call.
   * @internal
   */
  leaveForRejoin(): Bytes | undefined {
    const rejoinKey = this.#session.getRejoinKey();
    this.#session.leave(rejoinKey !== undefined);
    return rejoinKey && copyBytes(rejoinKey);
  }

  /**
   * Returns the `rejoinContext` that accompanies the result of `leaveForRejoin`.
   * @internal
   */
  getRejoinContext(): Uint8Array {
    return copyBytes(this.#session.rejoinContext);
  }

  /**
   * Returns the call itself, also if it is called on a Proxy.
   * @internal
   */
  getTarget(): this {
    return this;
  }

  /**
   * Tells `listener` whether the application's calls and the role allow sending, now and at each change. Unlike an event,
   * it runs before the call that mutes returns, so it must neither throw nor call the SDK.
   * @internal
   */
  followSending(listener: (isAllowed: boolean) => void): () => void {
    this.#publishSending();
    this.#sendingListeners.add(listener);
    listener(this.#wasSendingAllowed);
    return () => this.#sendingListeners.delete(listener);
  }

  /** @internal */
  applyPin(userId: string, deviceId: string): void {
    this.#session.membership?.applyPin(userId, deviceId);
  }

  /** @internal */
  claimWorkerTrack(sender: MembershipId, track: number): boolean {
    return this.#history.claimTrack(sender, track, "worker");
  }

  /**
   * Returns the member `id`. If that has left, it returns the present membership of its device, or else its last entry.
   * @internal
   */
  findLatestMember(id: MembershipId): Member | undefined {
    const departed = this.#history.findDeparted(id);
    if (!departed) return this.getMember(id);
    const { userId, deviceId } = departed;
    return this.getRoster().find((member) => member.userId === userId && member.deviceId === deviceId) ?? departed;
  }

  /**
   * Asks the server for the device of a member that a summary omits, so that `findLatestMember` knows it.
   * @internal
   */
  async fetchUnlistedMember(id: MembershipId, signal: AbortSignal): Promise<void> {
    if (!/^[0-9a-f]{64}$/.test(id)) return;
    const { members } = await this.#session.queries.queryRoster({ limit: 1 }, signal, id);
    const member = members.find((listed) => listed.id === id);
    if (member && !this.getMember(id)) this.#history.recordUnlisted(member);
  }

  #getActiveMembership(): Membership | undefined {
    return this.#session.stage === "active" ? this.#session.membership : undefined;
  }

  #getSendingMembership(): Membership {
    const membership = this.#getActiveMembership();
    if (!membership?.hasHadSnapshot) throw new FrameError("muted");
    const refusal = this.#findSendRefusal(membership);
    if (refusal) throw new FrameError(refusal);
    return membership;
  }

  /** Judges the right to send and the validity after the derivation, since a later export may have failed meanwhile. */
  async #exportGeneration(membership: Membership, generation: Generation): Promise<ExportedKey> {
    const { key } = generation;
    const secret = await key.secret;
    const validFor = generation.validUntil - this.#device.clock.getTime();
    if (membership !== this.#getSendingMembership() || validFor <= 0) throw new FrameError("muted");
    return exportKey(membership.id, key.index, secret, validFor);
  }

  #findSendRefusal(membership: Membership): FrameErrorCode | undefined {
    if (!maySend(membership.stageRole)) return "not-permitted";
    if (this.#speaker.isMuted && (membership.canSend || this.#session.isSender)) return "not-speaking";
    return membership.canSend ? undefined : "not-sender";
  }

  /**
   * Follows a suspend or a step of the wall clock, if there was one. Both expire the own key, which a keep-alive's
   * answer renews, and the exports of superseded keys.
   */
  #handleSuspend(): void {
    const { clock } = this.#device;
    const suspendedTime = clock.getTime() - clock.getActiveTime();
    if (suspendedTime < this.#suspendedTime + second) return;
    this.#suspendedTime = suspendedTime;
    const ring = this.#getActiveMembership()?.ring;
    const { transport } = this.#session;
    // The answer to an earlier keep-alive is dated before the step, so it renews nothing.
    if (ring?.isSender && !transport.failure) transport.sendKeepAlive();
    // An engine may have imported its key after the step, and so not have seen it.
    if (this.#publishedKey) this.#events.emit("senderKey", undefined);
    for (const { id } of ring?.receiver.listSenders() ?? []) this.#events.emit("receiverKey", id);
  }

  #publishSending(): void {
    const { stage, willBeSender } = this.#session;
    const isAllowed = stage === "active" && willBeSender && !this.#speaker.isMuted && this.getStage().maySend;
    if (isAllowed === this.#wasSendingAllowed) return;
    this.#wasSendingAllowed = isAllowed;
    for (const listener of this.#sendingListeners) listener(isAllowed);
  }

  #publishChanges(rosterOwner = this.#session.membership): void {
    const changes = rosterOwner?.roster.takeChanges() ?? [];
    this.#history.applyChanges(changes);
    if (changes.length > 0) this.#diagnostician.applyChanges(changes, this.#device.clock.getTime());
    if (changes.length > 0) this.#events.emit("roster", changes);
    for (const id of rosterOwner?.roster.changedRights.splice(0) ?? []) this.#events.emit("receiverKey", id);
    for (const { member } of changes) this.#heldFrames.retryFrames(member.id);
    if (this.#session.stage === "ended") this.#heldFrames.close();
    this.#speaker.handleChange();
    this.#publishSending();
    this.#handleSuspend();

    const size = this.getRosterSize();
    if (size !== this.#publishedSize) this.#events.emit("rosterSize", size);
    this.#publishedSize = size;

    const stage = this.getStage();
    if (stage !== this.#publishedStage) this.#events.emit("stage", stage);
    this.#publishedStage = stage;

    const state = this.getState();
    if (state !== this.#publishedState) this.#events.emit("state", state);
    this.#publishedState = state;

    const membership = this.#getActiveMembership();
    const current =
      membership?.canSend && stage.maySend && !this.#speaker.isMuted ? membership.ring.sender.current : undefined;
    const key = current ? `${current.key.index.toString()} ${current.validUntil}` : "";
    if (key !== this.#publishedKey) this.#events.emit("senderKey", undefined);
    this.#publishedKey = key;
  }
}

/** Returns the fields that are defined. */
function copyEntryFields({ isSender, applicationData }: EntryOptions): Partial<Entry> {
  if (applicationData && applicationData.byteLength > maxApplicationDataSize) {
    throw new RangeError(`applicationData has ${applicationData.byteLength} bytes, limit is ${maxApplicationDataSize}`);
  }
  return {
    ...(isSender !== undefined && { isSender }),
    ...(applicationData && { applicationData: copyBytes(applicationData) }),
  };
}
