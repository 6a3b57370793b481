import { TaskQueue } from "./batches.js";
import { areBytesEqual, type Bytes } from "./bytes.js";
import { millisecond, second, Timer } from "./clock.js";
import { type Connection, getPace, type MessageBody } from "./connection.js";
import type { FrameDates } from "./dating.js";
import { convertToError, RemovedError, ServerError } from "./errors.js";
import { Deferred } from "./events.js";
import { supersedeWrites } from "./failover-fetch.js";
import { ErrorCode, type Receipt } from "./generated/rollcall/v1/common_pb.js";
import {
  HandChange,
  type MembershipEnded,
  type RoomState,
  type ServerFrame,
  type ServerMessage,
  type Welcome,
} from "./generated/rollcall/v1/device_pb.js";
import { LeaveReason } from "./generated/rollcall/v1/event_pb.js";
import type { MembershipId } from "./identity.js";
import { decodeKeyRecords } from "./keyring/key-records.js";
import type { LobbyRoom } from "./lobby-room.js";
import { encodeAge, Membership } from "./membership.js";
import { type MessageListener, Messenger } from "./messages.js";
import type { AbandonedWrite } from "./pending-writes.js";
import type { FindPin, Member } from "./roster.js";
import { RosterQueries } from "./roster-queries.js";
import { getAuthorization } from "./services.js";
import { mayDistributeKeys } from "./stage.js";
import { Transport, type TransportListener, type TransportOptions } from "./transport.js";
import { getJoinEpoch, type JoinEpoch } from "./write-epoch.js";

const minRetryDelay = 200 * millisecond;
/** A restarted server waits 5 s for its devices, so a member never waits longer than this to try again. */
const maxResumeDelay = 750 * millisecond;
/** Bounds the retries of a hang-up and of a refused token: by then the lease has ended the membership anyway. */
const leaseDelay = 20 * second;
/** A longer gap between two refusals of a token is an outage or a suspend, during which the server has refused nothing. */
const maxTokenRefusalGap = 5 * second;
/** A WebSocket has no flow control. Past these backlogs the device reconnects, and gets their net effect instead. */
const maxQueuedFrameCount = 8_192;
const maxQueuedKeyCount = 200_000;

let lastDecision = { wallTimeMs: 0, count: 0 };

/** Returns the wall time in microseconds. The clock has only milliseconds, so the rest orders this page's joins. */
function takeDecisionTime(): bigint {
  const wallTimeMs = Date.now();
  lastDecision = { wallTimeMs, count: wallTimeMs === lastDecision.wallTimeMs ? lastDecision.count + 1 : 0 };
  return BigInt(Math.floor(wallTimeMs * millisecond) + lastDecision.count);
}

/** The part of a roster entry that its device chooses. */
export interface Entry {
  readonly isSender: boolean;
  readonly applicationData: Bytes;
}

/** What the calls of one Client share. */
export interface Device extends TransportOptions {
  /** Empty until a server has stated it. */
  userId: string;
  readonly getIdentityKey: () => Promise<CryptoKeyPair>;
  readonly findPin: FindPin;
}

/** Every server since release 0.4 sets `hasStage`. */
function checkRelease({ serverName, hasStage }: Welcome): Error | undefined {
  if (hasStage) return undefined;
  return new Error(`server "${serverName}" runs release 0.3 or earlier, which this SDK does not support`);
}

export function applyWelcome(device: Device, welcome: Welcome): void {
  const { userId, nodeUrls } = welcome;
  const refusal = checkRelease(welcome);
  if (refusal) throw refusal;
  if (device.userId && device.userId !== userId) {
    throw new Error(`the token belongs to ${userId}, expected ${device.userId}`);
  }
  device.userId = userId;
  device.serverUrls.setNodeUrls(nodeUrls);
}

/** What a call takes over from a lobby. */
export interface LobbyParts {
  readonly transport: Transport;
  readonly room: LobbyRoom | undefined;
}

export interface SessionListener extends MessageListener {
  /** Anything that the application can see may have changed. */
  handleChange(): void;
  handleKey(sender: MembershipId): void;
  handleRoomState(state: RoomState): void;
  /** `membership` has expired, and another will replace it. */
  handleExpiry(membership: Membership): void;
}

/** The membership protocol of one call: join, resume, rejoin, update and leave. */
export class Session implements TransportListener {
  readonly needsRoster = true;
  stage: "active" | "leaving" | "ended" = "active";
  /** Undefined until the user ID is known, and briefly during a rejoin. */
  membership: Membership | undefined;
  /** Why the previous membership ended, until the next one has a snapshot. */
  endReason = LeaveReason.UNSPECIFIED;
  /** The cause of the end, or the server's last refusal since the last snapshot. */
  error: Error | undefined;
  /** The acknowledgement of the present membership. */
  joined = new Deferred<Receipt>();
  /** The last one that the server has sent, or that of the call which this one continues. */
  rejoinContext: Uint8Array;
  /** Lets a listener that becomes a sender encrypt before the members have its key. */
  skipsFirstKeyWait = () => false;
  /** Set if the server has refused an update since the last one was queued. */
  updateRefusal: Error | undefined;
  /** Must be set before the first Join. */
  prefersSummary = false;
  readonly queries: RosterQueries;
  readonly messenger: Messenger;
  readonly transport: Transport;
  readonly #left = new Deferred<Receipt | undefined>();
  readonly #leaveTimer: Timer;
  /** Orders the handling of frames and connections, parts of which are asynchronous. */
  readonly #queue = new TaskQueue((error) => this.#end(convertToError(error)));
  /** Oldest first. Only the first is in flight. */
  readonly #updates: {
    readonly changes: Partial<Entry>;
    readonly hand: HandChange | undefined;
    readonly result: Deferred<Receipt>;
    readonly signal: AbortSignal | undefined;
    isSent?: boolean;
  }[] = [];
  /** That of the last acknowledged update. */
  #updateEventId: Uint8Array = new Uint8Array();
  /** Set while the own roster entry is a sender from before an acknowledged update to a listener. */
  #awaitsListenerEntry = false;
  /** The acknowledged updates that the own roster entry, or the delivery of a first key, has yet to follow. */
  readonly #unfinishedUpdates: { readonly result: Deferred<Receipt>; readonly receipt: Receipt }[] = [];
  /** The own roster entry that `#restoreEntry` compared last. */
  #comparedMember: Member | undefined;
  #joinReceipt: { readonly membership: Membership; readonly receipt: Receipt } | undefined;
  /** That of the last Welcome. */
  #queuedKeyCount = 0;
  /** Whether any membership of this call has had a snapshot. */
  #hasJoined = false;
  /** Whether the server may know the present membership. */
  #isRequested = false;
  /** Set if the present membership is an automatic rejoin. */
  #previousPublicKey: Bytes | undefined;
  /** The `mayRejoin` of the Leave. */
  #mayRejoin = false;
  readonly #startedAt: number;
  /** `#startedAt` in active time, which no step of the wall clock advances. */
  readonly #startedAtActiveTime: number;
  readonly #decidedAtUs = takeDecisionTime();
  readonly #joinEpoch: Promise<JoinEpoch>;
  /** The server's last refusal of a token since it last accepted one, and how long it has been refusing them. */
  #tokenRefusal: { readonly refusedAt: number; readonly duration: number } | undefined;
  /** Resolves once every key record received so far is installed. */
  #keysInstalled: Promise<unknown> = Promise.resolve();
  /** Undefined once a membership has taken it, since a key pair serves one ring. */
  #lobbyRoom: LobbyRoom | undefined;
  /** The membership that the last move has resumed. */
  #movingMembership: Membership | undefined;
  readonly #leftIds = new Set<MembershipId>();

  constructor(
    private readonly device: Device,
    private readonly roomId: string,
    private entry: Entry,
    lobby: LobbyParts | undefined,
    private readonly listener: SessionListener,
    previousPublicKey?: Bytes,
    rejoinContext?: Uint8Array,
  ) {
    this.messenger = new Messenger(this, device, roomId, listener);
    this.queries = new RosterQueries(this, roomId, device.clock);
    this.#lobbyRoom = lobby?.room?.roomId === roomId ? lobby.room : undefined;
    this.rejoinContext = rejoinContext ?? new Uint8Array();
    this.#previousPublicKey = previousPublicKey;
    this.#leaveTimer = new Timer(device.clock, () =>
      this.#end(new Error("the server did not acknowledge the hang-up")),
    );
    this.#joinEpoch = getJoinEpoch(device.serverUrls.primaryUrl);
    this.#startedAt = device.clock.getTime();
    this.#startedAtActiveTime = device.clock.getActiveTime();
    // The key pair is made while the transport dials.
    if (device.userId) void this.#queue.add(() => this.#ensureMembership());
    this.transport = lobby?.transport ?? new Transport(device, this);
    lobby?.transport.replaceListener(this);
  }

  /** The public key of the last membership that had a snapshot, or else of the one that the call continues. */
  getRejoinKey(): Bytes | undefined {
    return this.membership?.hasHadSnapshot ? this.membership.credentials.publicKey : this.#previousPublicKey;
  }

  /** What the options or the last acknowledged update have stated. */
  get isSender(): boolean {
    return this.entry.isSender;
  }

  /** What the entry will state once the queued updates are acknowledged. */
  get willBeSender(): boolean {
    return this.#updates.reduce((isSender, { changes }) => changes.isSender ?? isSender, this.entry.isSender);
  }

  /** Whether the own roster entry is about to become a listener, if only briefly. */
  get hasPendingListenerUpdate(): boolean {
    return this.#awaitsListenerEntry || this.#updates.some(({ changes }) => changes.isSender === false);
  }

  update(changes: Partial<Entry>, hand?: HandChange, signal?: AbortSignal): Deferred<Receipt> {
    if (this.stage !== "active") throw new Error("the call has ended");
    const result = new Deferred<Receipt>();
    this.updateRefusal = undefined;
    // Otherwise an application that retries during an outage would delay its next update by a round trip for each attempt.
    for (const queued of this.#updates.splice(1)) {
      const isOverwritten = queued.hand === hand && Object.keys(queued.changes).every((name) => name in changes);
      if (!isOverwritten || !queued.signal?.aborted) this.#updates.push(queued);
    }
    if (this.#updates.push({ changes, hand, result, signal }) === 1) this.#sendUpdate();
    return result;
  }

  /** Sends the Leave before it returns, so it works while a page unloads, unless the browser has closed the socket. */
  leave(mayRejoin = false): Deferred<Receipt | undefined> {
    if (this.stage !== "active") return this.#left;
    this.#mayRejoin = mayRejoin;
    this.stage = "leaving";
    this.endReason = LeaveReason.HANG_UP;
    this.membership?.stop();
    this.#leaveTimer.start(leaseDelay);
    this.transport.cancelRedialDelay();
    // The server may have closed the present connection already.
    this.transport.finishMove();
    if (!this.membership || !this.#isRequested) this.#end();
    else if (this.transport.active) this.#sendLeave(this.transport.active, this.membership);
    this.listener.handleChange();
    return this.#left;
  }

  close(): void {
    this.#end(new Error("the call is closed"));
    const senders = this.membership?.ring.receiver.listSenders() ?? [];
    this.membership = undefined;
    for (const { id } of senders) this.listener.handleKey(id);
  }

  handleStatus(): void {
    this.listener.handleChange();
  }

  startMove(target: Connection): boolean {
    const { membership } = this;
    const isJoined = this.stage === "active" && this.#joinReceipt?.membership === membership;
    const isIdle = this.#updates.length + this.#unfinishedUpdates.length === 0 && this.messenger.isIdle;
    if (!isJoined || !isIdle || !membership?.isAttached(this.transport.active)) return false;
    this.#movingMembership = membership;
    void this.handleConnection(target);
    return true;
  }

  finishMove(target: Connection): void {
    void this.#queue.add(async () => {
      if (this.membership === this.#movingMembership) this.membership?.detach();
      else await this.#startConnection(target);
    });
  }

  handleSignOut(error: Error): void {
    this.#end(error);
  }

  handleConnection(connection: Connection): Promise<void> {
    // A Join needs the user ID. Without it, the Welcome starts the connection.
    return this.#queue.add(() => this.device.userId && this.#startConnection(connection));
  }

  handleFrame(connection: Connection, frame: ServerFrame, dates: FrameDates): void {
    if (this.#queue.length >= maxQueuedFrameCount || this.#queuedKeyCount >= maxQueuedKeyCount) {
      // The transport must finish with this frame before it learns of the loss.
      queueMicrotask(() => connection.fail(new Error("the device is too far behind the server's messages")));
      return;
    }
    void this.#queue.add(async () => {
      for (const message of frame.messages) {
        if (this.stage !== "ended") await this.#handleMessage(connection, message, dates);
      }
      const acknowledgement = this.#handleKeys(connection, frame);
      const { membership } = this;
      if (membership) membership.ring.requester.pace = getPace(frame);
      membership?.poll(acknowledgement);
      if (!membership?.isAttached(connection)) void acknowledgement?.then(() => connection.flush());
    });
  }

  async #handleMessage(connection: Connection, { body }: ServerMessage, dates: FrameDates): Promise<void> {
    const attached = this.membership?.isAttached(connection) ? this.membership : undefined;
    switch (body.case) {
      case "welcome":
        await this.#handleWelcome(connection, body.value);
        break;
      case "nodeList":
        this.device.serverUrls.setNodeUrls(body.value.nodeUrls);
        break;
      case "resumeMark":
        this.transport.setResumeMark(body.value);
        break;
      case "roomState":
        this.listener.handleRoomState(body.value);
        break;
      case "moveRequest":
        if (attached) void this.transport.startMove();
        break;
      case "stageState":
        if (attached) attached.queue = body.value;
        break;
      case "rejoinContext":
        // The value is a view of the whole frame.
        this.rejoinContext = Uint8Array.from(body.value);
        break;
      case "reply":
        connection.handleReply(body.value);
        this.queries.handleReply(body.value);
        this.messenger.handleReply(body.value);
        break;
      case "recipientList":
        if (attached) this.messenger.handleRecipients(attached, body.value);
        break;
      case "messageDelivery":
        if (attached) this.messenger.handleDelivery(connection, attached, body.value);
        break;
      case "rosterPage":
        await this.queries.handlePage(body.value, dates);
        break;
      case "snapshot":
        await this.membership?.applySnapshot(connection, body.value, dates);
        this.#handleAttachment(connection);
        break;
      case "delta":
        if (body.value.isResume) {
          await this.membership?.applyResume(connection, body.value, dates);
          this.#handleAttachment(connection);
        } else {
          await attached?.applyDelta(body.value, dates);
        }
        break;
      case "membershipEnded":
        await this.#handleMembershipEnded(connection, body.value);
        break;
      case "deliveryReport":
        attached?.ring.handleDeliveryReport(body.value.reportId, body.value.origins, body.value.unconfirmedMembers);
        break;
      case "keyRequest":
        attached?.ring.handleKeyRequest(body.value);
        break;
      case "identities":
        await attached?.applyIdentities(body.value);
        break;
      case "error":
        this.#handleError(connection, new ServerError(body.value));
    }
  }

  async #handleWelcome(connection: Connection, welcome: Welcome): Promise<void> {
    const refusal = checkRelease(welcome);
    // The server has other nodes, which refuse this one (P8).
    if (refusal && this.#hasJoined) {
      connection.fail(refusal);
      return;
    }
    try {
      applyWelcome(this.device, welcome);
    } catch (error) {
      // The Join was in the frame of the Hello, so the server has admitted the device.
      if (this.membership) void connection.sendRequest(this.#createLeave(this.membership));
      throw error;
    }
    this.#tokenRefusal = undefined;
    if (!this.membership) await this.#startConnection(connection);
  }

  #handleAttachment(connection: Connection): void {
    connection.hasSnapshot = this.#hasJoined = true;
    if (this.stage !== "active") return;
    this.endReason = LeaveReason.UNSPECIFIED;
    this.error = undefined;
    this.#sendUpdate();
    this.messenger.resendAll();
  }

  async #handleMembershipEnded(connection: Connection, { reason, publicKey, denial }: MembershipEnded): Promise<void> {
    const { membership } = this;
    if (this.stage !== "active" || !membership || !areBytesEqual(publicKey, membership.credentials.publicKey)) return;
    this.endReason = reason;
    if (reason !== LeaveReason.LEASE_EXPIRED) {
      this.#end(new RemovedError(reason, denial));
      return;
    }
    membership.stop();
    this.membership = undefined;
    this.#isRequested = false;
    this.#previousPublicKey = membership.credentials.publicKey;
    const previous = this.joined;
    this.joined = new Deferred();
    this.joined.promise.then(previous.resolve, previous.reject);
    this.listener.handleExpiry(membership);
    (await this.#ensureMembership()).ring.receiver.inheritWindows(membership.ring.receiver);
    await this.#startConnection(connection);
  }

  #handleError(connection: Connection, error: ServerError): void {
    if (error.code === ErrorCode.UNAVAILABLE) {
      const maxDelay = this.#hasJoined || this.stage === "leaving" ? maxResumeDelay : Infinity;
      this.transport.delayRedial(Math.min(error.retryAfterMs * millisecond, maxDelay));
    }
    // These are about a key or identity message, which is requested again.
    if (connection.hasSnapshot || error.code === ErrorCode.NOT_IN_CALL) return;
    const isFinal = error.code === ErrorCode.FORBIDDEN || this.#recordTokenRefusal(error);
    if (isFinal || !(error.isRetryable || this.#hasJoined)) this.#end(error);
    else this.#showRefusal(error);
  }

  /** Returns whether `error` refuses the token, and no better one can be expected. */
  #recordTokenRefusal({ code }: ServerError): boolean {
    if (code !== ErrorCode.UNAUTHENTICATED && code !== ErrorCode.TOKEN_EXPIRED) return false;
    const now = this.device.clock.getTime();
    const { refusedAt, duration } = this.#tokenRefusal ?? { refusedAt: now, duration: 0 };
    this.#tokenRefusal = { refusedAt: now, duration: duration + Math.min(now - refusedAt, maxTokenRefusalGap) };
    return typeof this.device.token === "string" || this.#tokenRefusal.duration >= leaseDelay;
  }

  #showRefusal(error: ServerError): void {
    this.error = error;
    this.listener.handleChange();
  }

  /** Starts to install the frame's keys. If the frame asks for an acknowledgement, it resolves once that is queued. */
  #handleKeys(connection: Connection, frame: ServerFrame): Promise<void> | undefined {
    const { acknowledgeKeys } = frame;
    const records = decodeKeyRecords(frame);
    const recordCount = records.length;
    if (recordCount === 0 && !acknowledgeKeys) return undefined;
    const keyCount = (connection.keyRecordCount += recordCount);
    const attached = this.membership?.isAttached(connection) ? this.membership : undefined;
    // These keys are dropped but acknowledged, so the server will not repeat them. Resuming with a snapshot makes the
    // ring request them.
    if (!attached && recordCount > 0) this.membership?.forgetVersion();
    this.#queuedKeyCount += recordCount;
    const installation = attached?.receiveKeys(records);
    const acknowledgement = Promise.all([this.#keysInstalled, installation]).then(() => {
      this.#queuedKeyCount -= recordCount;
      connection.acknowledgeKeys(keyCount, acknowledgeKeys);
    });
    this.#keysInstalled = acknowledgement;
    return acknowledgeKeys ? acknowledgement : undefined;
  }

  /** Sends the Join or Leave that a connection needs. It creates the membership if there is none. */
  async #startConnection(connection: Connection): Promise<void> {
    const membership = await this.#ensureMembership();
    const { writeEpoch, otherWrites } = await this.#joinEpoch;
    if (!this.#isRequested && !this.#hasJoined && otherWrites.length > 0)
      await this.#supersedeWrites(connection, otherWrites);
    if (this.stage === "ended") return;
    if (this.stage === "leaving") this.#sendLeave(connection, membership);
    else this.#sendJoin(connection, membership, writeEpoch);
  }

  /** Keeps `writes` from undoing the join, or else fails `connection`. A refused token is left to the Hello. */
  async #supersedeWrites(connection: Connection, writes: AbandonedWrite[]): Promise<void> {
    try {
      const headers = { Authorization: await getAuthorization(this.device), "Content-Type": "application/proto" };
      const { status } = (await supersedeWrites(this.device.serverUrls, writes, { headers })) ?? {};
      if (status && status !== 401)
        throw new Error(`the request that supersedes an abandoned write got the status ${status}`);
    } catch (error) {
      connection.fail(convertToError(error));
    }
  }

  async #ensureMembership(): Promise<Membership> {
    const membership = this.membership ?? (await this.#createMembership());
    if (this.stage !== "ended") this.membership = membership;
    return membership;
  }

  async #createMembership(): Promise<Membership> {
    const lobby = this.#lobbyRoom;
    this.#lobbyRoom = undefined;
    return Membership.create({
      ...this.device,
      lobby,
      roomId: this.roomId,
      leftIds: this.#leftIds,
      identityKey: await this.device.getIdentityKey(),
      sendKeepAlive: () => this.transport.requestKeepAlive(),
      skipsFirstKeyWait: () => this.skipsFirstKeyWait(),
      onChange: () => {
        this.#awaitsListenerEntry &&= this.membership?.ring.isSender === true;
        this.#restoreEntry();
        this.#finishJoin();
        this.#finishUpdates();
        this.listener.handleChange();
      },
      onKeyChange: (id) => this.listener.handleKey(id),
      onError: (error) => this.#end(convertToError(error)),
    });
  }

  #sendJoin(connection: Connection, membership: Membership, writeEpoch: JoinEpoch["writeEpoch"]): void {
    const createJoin = (): MessageBody => {
      // During a move, the other connection goes on changing the roster.
      const isMove = connection.isMoving && connection !== this.transport.active;
      if (!isMove) membership.detach();
      membership.sendFirstKey(connection, this.entry.isSender);
      this.#isRequested = true;
      const { departedPrefixes, departureProofs } = membership.roster;
      const history = {
        acceptsBuckets: true,
        acceptsMessages: true,
        acceptsRoomState: true,
        prefersSummary: this.prefersSummary && (!membership.hasHadSnapshot || membership.summaryCount > 0),
        isResume: membership.hasHadSnapshot,
        isRejoin: this.#previousPublicKey !== undefined,
        previousPublicKey: this.#previousPublicKey ?? new Uint8Array(),
        rejoinContext: this.rejoinContext,
        ageMs: Math.max(encodeAge(this.device.clock.getTime() - this.#startedAt), 1),
        minAgeMs: Math.max(encodeAge(this.device.clock.getActiveTime() - this.#startedAtActiveTime), 1),
        decidedAtUs: this.#decidedAtUs,
        writeEpoch,
        isMove,
        rosterVersion: isMove ? {} : membership.rosterVersion,
        departedPrefixes,
        departureProofs,
        unconfirmedMs: membership.getUnconfirmedMs(),
        leaseAgeMs: membership.getLeaseAgeMs(),
      };
      return { case: "join", value: { roomId: this.roomId, ...membership.credentials, ...this.entry, ...history } };
    };
    this.#sendRequest(connection, {
      createBody: createJoin,
      isNeeded: () => this.stage === "active" && this.membership === membership,
      maxRetryDelay: membership.hasHadSnapshot ? maxResumeDelay : Infinity,
      retriesInternalError: this.#hasJoined,
      onReceipt: (receipt) => {
        this.#joinReceipt = { membership, receipt };
        this.#finishJoin();
      },
      onRefusal: (error) => this.#end(error),
    });
  }

  #sendUpdate(): void {
    const [update] = this.#updates;
    const { membership } = this;
    const connection = this.transport.active;
    if (!update || !connection || !membership?.isAttached(connection)) return;
    const entry = { ...this.entry, ...update.changes };
    const sendNext = () => {
      this.#updates.shift();
      this.#sendUpdate();
      this.#restoreEntry();
      this.listener.handleChange();
    };
    const { hand } = update;
    this.#sendRequest(connection, {
      createBody: () => {
        const isRepetition = update.isSent === true && hand === HandChange.RAISE;
        update.isSent = true;
        const repetition = isRepetition && { isRepetition, previousEventId: this.#updateEventId };
        return { case: "update", value: { ...entry, ...(hand && { hand }), ...repetition } };
      },
      isNeeded: () => this.#updates[0] === update && membership.isAttached(connection),
      onReceipt: (receipt) => {
        this.entry = entry;
        this.#awaitsListenerEntry = !entry.isSender && membership.ring.isSender;
        this.#updateEventId = Uint8Array.from(receipt.eventId);
        if (hand) update.result.resolve(receipt);
        else this.#unfinishedUpdates.push({ result: update.result, receipt });
        this.#finishUpdates();
        sendNext();
      },
      onRefusal: (error) => {
        this.updateRefusal = error;
        update.result.reject(error);
        sendNext();
      },
    });
  }

  /**
   * Repeats the last acknowledged update if the own roster entry has changed to other content. A server that loses its
   * disk can lose an update, or get an earlier one back from a peer.
   */
  #restoreEntry(): void {
    const previous = this.#comparedMember;
    const listed = this.membership?.roster.getMember(this.membership.id);
    if (!listed || listed === previous || this.stage !== "active") return;
    // A membership's first entry is no change.
    if (listed.id !== previous?.id) this.#comparedMember = listed;
    else if (this.#updates.length === 0) {
      this.#comparedMember = listed;
      const { applicationData } = this.entry;
      const isSender = this.entry.isSender && mayDistributeKeys(listed.stageRole);
      if (listed.isSender !== isSender || !areBytesEqual(listed.applicationData, applicationData)) this.update({});
    }
  }

  /** The join is complete once the roster is. */
  #finishJoin(): void {
    const { membership, receipt } = this.#joinReceipt ?? {};
    if (receipt && membership === this.membership && !membership?.hasHeldMembers) this.joined.resolve(receipt);
  }

  #finishUpdates(): void {
    const { canSend = false, stageRole = "speaker" } = this.membership ?? {};
    if (canSend !== (this.entry.isSender && mayDistributeKeys(stageRole))) return;
    for (const { result, receipt } of this.#unfinishedUpdates.splice(0)) result.resolve(receipt);
  }

  #createLeave({ credentials }: Membership): MessageBody {
    const value = { roomId: this.roomId, publicKey: credentials.publicKey, mayRejoin: this.#mayRejoin };
    return { case: "leave", value };
  }

  #sendLeave(connection: Connection, membership: Membership): void {
    this.#sendRequest(connection, {
      createBody: () => this.#createLeave(membership),
      isNeeded: () => this.stage === "leaving",
      onReceipt: (receipt) => {
        this.#left.resolve(receipt);
        this.#end();
      },
      onRefusal: (error) => this.#end(error),
    });
  }

  /** Sends a request on one connection, and repeats it there after each retryable refusal. */
  #sendRequest(connection: Connection, request: Request): void {
    if (connection.isClosed || !request.isNeeded()) return;
    const handleError = (error: unknown) => {
      if (!request.isNeeded()) return;
      if (!(
        error instanceof ServerError &&
        (error.isRetryable || (error.code === ErrorCode.INTERNAL && request.retriesInternalError))
      )) {
        request.onRefusal(convertToError(error));
        return;
      }
      const delay = Math.max(error.retryAfterMs * millisecond, minRetryDelay) * (1 + Math.random() / 2);
      const retry = () => void this.#queue.add(() => this.#sendRequest(connection, request));
      this.device.clock.startTimer(Math.min(delay, request.maxRetryDelay ?? Infinity), retry);
      if (!connection.hasSnapshot) this.#showRefusal(error);
    };
    connection
      .sendRequest(request.createBody())
      .then((receipt) => request.isNeeded() && request.onReceipt(receipt), handleError);
  }

  /** Ends the call. `cause` is absent after a completed hang-up. */
  #end(cause?: Error): void {
    if (this.stage === "ended") return;
    if (cause && this.stage === "leaving") this.#left.reject(cause);
    this.#left.resolve(undefined);
    this.stage = "ended";
    this.error = cause;
    this.#leaveTimer.stop();
    this.transport.close();
    this.membership?.stop();
    const error = cause ?? new Error("the device left the call");
    this.joined.reject(error);
    this.queries.rejectAll(error);
    this.messenger.rejectAll(error);
    for (const { result } of [...this.#unfinishedUpdates.splice(0), ...this.#updates.splice(0)]) result.reject(error);
    for (const record of this.membership?.roster.listRecords() ?? []) record.identityFetch?.reject(error);
    this.listener.handleChange();
  }
}

interface Request {
  readonly createBody: () => MessageBody;
  /** Once false, the request is not repeated and its answer is ignored. */
  readonly isNeeded: () => boolean;
  readonly maxRetryDelay?: number;
  readonly retriesInternalError?: boolean;
  readonly onReceipt: (receipt: Receipt) => void;
  readonly onRefusal: (error: Error) => void;
}
