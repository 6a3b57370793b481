// Small sealed messages between members. The sender repeats each until its receipts arrive.

import { TaskQueue } from "./batches.js";
import { type Bytes, concatBytes, copyBytes, decodeHex, emptyBytes } from "./bytes.js";
import { second, Timer } from "./clock.js";
import type { Connection, MessageBody } from "./connection.js";
import { convertToError, ServerError } from "./errors.js";
import { Deferred } from "./events.js";
import { ErrorCode } from "./generated/rollcall/v1/common_pb.js";
import type {
  MessageDelivery,
  MessagePeer,
  MessageReceipt,
  RecipientList,
  Reply,
  SealedMessage,
} from "./generated/rollcall/v1/device_pb.js";
import { computeMembershipId, type MembershipId, verifyMembership } from "./identity.js";
import { maxMessageSize, MessageCipher } from "./keyring/message-cipher.js";
import type { Membership } from "./membership.js";
import { createMember, getPrefix, type Member } from "./roster.js";
import type { Device, Session } from "./session.js";

const maxRecipientCount = 128;
const messageTimeout = 15 * second;
/** The delay before the repetition of a message doubles from the first to the second. */
const [minResendDelay, maxResendDelay] = [second, 4 * second];
/** Keeps the request IDs of messages apart from all others. */
const firstRequestId = 2 ** 30;
/** Each connection adds at most two. */
const maxQueuedDeliveryCount = 16;

export interface SendOptions {
  /** The moderators' other devices in the call, or at most 128 memberships. */
  readonly to: "moderators" | readonly MembershipId[];
  /** If it aborts, the message may still arrive. */
  readonly signal?: AbortSignal | undefined;
}

/**
 * - "delivered": proved by the recipient's receipt.
 * - "unconfirmed": no receipt came within 15 s. The recipient may have the message.
 * - "absent": not sent, because the membership is not in the call, or is the sender's own.
 * - "unsupported": not sent, because the member takes no messages.
 * - "rejected": not sent, because the member contradicts a pinned identity, or has an unusable key.
 */
export type MessageStatus = "delivered" | "unconfirmed" | "absent" | "unsupported" | "rejected";

export interface MessageResult {
  readonly id: MembershipId;
  /** Undefined with "absent". Its `applicationData` is empty. */
  readonly member: Member | undefined;
  readonly status: MessageStatus;
}

export interface ReceivedMessage {
  /** A summary roster may lack it. Its `applicationData` is empty. */
  readonly sender: Member;
  readonly data: Bytes;
  readonly isForModerators: boolean;
}

export interface MessageListener {
  /** While it is false, no message is opened, so the senders get no receipt and repeat theirs. */
  acceptsMessages(): boolean;
  handleMessage(message: ReceivedMessage): void;
}

interface OutgoingMessage {
  readonly data: Bytes;
  /** Empty for the moderators. */
  readonly recipientIds: readonly MembershipId[];
  readonly done: Deferred<void>;
  readonly retryTimer: Timer;
  readonly results: Map<MembershipId, MessageResult>;
  /** That of the last query or bundle. */
  requestId?: number;
  bundleCount: number;
  lastRefusal?: ServerError;
  sealed?: {
    readonly membership: Membership;
    readonly sequence: bigint;
    readonly awaited: Map<bigint, { result: MessageResult; cipher: MessageCipher; ciphertext: Bytes }>;
  };
}

export class Messenger {
  readonly #outgoing = new Set<OutgoingMessage>();
  /** Keeps the cryptography of messages out of the session's queue, where it would delay keys. */
  readonly #queue: TaskQueue;
  #queuedDeliveryCount = 0;
  /** It runs on through rejoins, so it never repeats under one key. */
  #lastSequence = 0n;
  #requestCount = 0;

  constructor(
    private readonly session: Session,
    private readonly device: Device,
    private readonly roomId: string,
    private readonly listener: MessageListener,
  ) {
    this.#queue = new TaskQueue((error) => this.rejectAll(convertToError(error)));
  }

  async sendMessage(data: Uint8Array, { to, signal }: SendOptions): Promise<MessageResult[]> {
    if (data.byteLength > maxMessageSize)
      throw new RangeError(`the message has ${data.byteLength} bytes, limit is ${maxMessageSize}`);
    const recipientIds = to === "moderators" ? [] : [...new Set(to)];
    const isValid = recipientIds.length > 0 && recipientIds.every((id) => /^[0-9a-f]{64}$/.test(id));
    if (to !== "moderators" && (!isValid || recipientIds.length > maxRecipientCount))
      throw new RangeError(`"to" must be "moderators" or 1 to ${maxRecipientCount} membership IDs`);
    signal?.throwIfAborted();
    const { clock } = this.device;
    const message: OutgoingMessage = {
      data: copyBytes(data),
      recipientIds,
      done: new Deferred(),
      retryTimer: new Timer(clock, () => this.#sendRequest(message)),
      results: new Map(recipientIds.map((id) => [id, { id, member: undefined, status: "absent" }])),
      bundleCount: 0,
    };
    const cancelTimeout = clock.startTimer(messageTimeout, () =>
      finishMessage(message, message.lastRefusal ?? new Error("the server has not answered within 15 s")),
    );
    this.#outgoing.add(message);
    try {
      this.#sendRequest(message);
      await message.done.wait(signal);
      return [...message.results.values()];
    } finally {
      cancelTimeout();
      message.retryTimer.stop();
      this.#outgoing.delete(message);
    }
  }

  get isIdle(): boolean {
    return this.#outgoing.size === 0;
  }

  /** Follows each attachment, since the previous connection may have lost a request. */
  resendAll(): void {
    for (const message of this.#outgoing) this.#sendRequest(message);
  }

  rejectAll(error: Error): void {
    for (const message of this.#outgoing) finishMessage(message, error);
  }

  #sendRequest(message: OutgoingMessage): void {
    const { stage, membership, transport } = this.session;
    const { sealed, recipientIds } = message;
    if (!this.#outgoing.has(message)) return;
    if (stage !== "active" || (sealed && (sealed.membership !== membership || sealed.awaited.size === 0))) {
      finishMessage(message, new Error("the call has ended"));
      return;
    }
    const connection = membership?.isAttached(transport.active) ? transport.active : undefined;
    if (!connection) return;
    let body: MessageBody = { case: "recipientQuery", value: { membershipIds: recipientIds.map(decodeHex) } };
    if (sealed) {
      const value = {
        sequence: sealed.sequence,
        isForModerators: recipientIds.length === 0,
        recipientPrefixes: [...sealed.awaited.keys()],
        ciphertexts: concatBytes(...Array.from(sealed.awaited.values(), ({ ciphertext }) => ciphertext)),
      };
      body = { case: "messageBundle", value };
      message.retryTimer.start(Math.min(minResendDelay * 2 ** message.bundleCount++, maxResendDelay));
    }
    message.requestId = firstRequestId + (this.#requestCount++ % firstRequestId);
    connection.send(body, message.requestId);
  }

  #findMessage(requestId: number): OutgoingMessage | undefined {
    return [...this.#outgoing].find((message) => message.requestId === requestId);
  }

  /** Fails a message only if no bundle of it can have passed. */
  handleReply({ requestId, result }: Reply): void {
    const message = this.#findMessage(requestId);
    if (!message || message.bundleCount > 1 || result.case !== "error") return;
    const refusal = (message.lastRefusal = new ServerError(result.value));
    if ([ErrorCode.UNAVAILABLE, ErrorCode.NOT_IN_CALL].includes(refusal.code)) message.retryTimer.start(minResendDelay);
    else message.done.reject(refusal);
  }

  /** Seals the message that the list answers. */
  handleRecipients(membership: Membership, { requestId, recipients }: RecipientList): void {
    void this.#queue.add(async () => {
      const message = this.#findMessage(requestId);
      if (!message || message.sealed) return;
      const sealed: OutgoingMessage["sealed"] = { membership, sequence: ++this.#lastSequence, awaited: new Map() };
      const isForModerators = message.recipientIds.length === 0;
      for (const listed of recipients.slice(0, maxRecipientCount)) {
        const { cipher, ...checked } = await this.#checkPeer(membership, listed, isForModerators);
        if (!isForModerators && !message.results.has(checked.id)) continue;
        const result: MessageResult =
          cipher && !listed.acceptsMessages ? { ...checked, status: "unsupported" } : checked;
        message.results.set(result.id, result);
        if (!cipher || !listed.acceptsMessages) continue;
        const ciphertext = await cipher.sealMessage(sealed.sequence, isForModerators, message.data);
        sealed.awaited.set(getPrefix(result.id), { result, cipher, ciphertext });
      }
      message.sealed = sealed;
      this.#sendRequest(message);
    });
  }

  /**
   * Gives a cipher if the device may exchange messages with `peer`. The server can list an invented member, so it must
   * be one that the application can see: in the roster, unless that is a summary and `mustBeListed` is false.
   */
  async #checkPeer(
    membership: Membership,
    { member: listed, identitySignature }: MessagePeer,
    mustBeListed: boolean,
  ): Promise<MessageResult & { cipher?: MessageCipher }> {
    const id = listed ? await computeMembershipId(this.roomId, listed) : "";
    const known = membership.roster.getMember(id);
    if (!listed || (!known && (mustBeListed || membership.summaryCount === 0 || membership.roster.hasLeft(id))))
      return { id, member: undefined, status: "absent" };
    const member = createMember(id, { ...(known ?? listed), applicationData: emptyBytes }, known?.isRejected);
    const pin = this.device.findPin(member.userId, member.deviceId);
    const isAuthentic = !pin || (await verifyMembership(pin, identitySignature, id));
    const cipher = isAuthentic && (await MessageCipher.create(membership.localKey, id, listed.publicKey));
    return cipher ? { id, member, status: "unconfirmed", cipher } : { id, member, status: "rejected" };
  }

  handleDelivery(connection: Connection, membership: Membership, { messages, receipts }: MessageDelivery): void {
    for (const receipt of receipts) void this.#applyReceipt(receipt);
    if (messages.length === 0) return;
    if (this.#queuedDeliveryCount === maxQueuedDeliveryCount) {
      connection.send({ case: "messageAcknowledgement", value: {} });
      return;
    }
    this.#queuedDeliveryCount++;
    void this.#queue.add(async () => {
      const opened = await Promise.all(messages.map((sealed) => this.#openMessage(membership, sealed)));
      this.#queuedDeliveryCount--;
      const isAccepted = this.listener.acceptsMessages() && this.session.stage === "active";
      const created = [];
      for (const { message, receipt } of isAccepted ? opened.filter((element) => element !== undefined) : []) {
        const verdict = membership.messageWindows.recordMessage(message.sender.id, receipt.sequence);
        if (verdict === "new") this.listener.handleMessage(message);
        if (verdict !== "refused") created.push(receipt);
      }
      connection.send({ case: "messageAcknowledgement", value: { receipts: created } });
    });
  }

  async #openMessage(membership: Membership, { sender, sequence, isForModerators, ciphertext }: SealedMessage) {
    const { member, cipher } = sender ? await this.#checkPeer(membership, sender, false) : {};
    const data = await cipher?.openMessage(sequence, isForModerators, ciphertext);
    if (!member || !cipher || !data) return undefined;
    const receipt = { peerPrefix: getPrefix(member.id), sequence, tag: await cipher.createReceipt(sequence) };
    return { message: { sender: member, data, isForModerators }, receipt };
  }

  async #applyReceipt({ peerPrefix, sequence, tag }: MessageReceipt): Promise<void> {
    const message = [...this.#outgoing].find(({ sealed }) => sealed?.sequence === sequence);
    const { result, cipher } = message?.sealed?.awaited.get(peerPrefix) ?? {};
    if (!message?.sealed || !result || !(await cipher?.verifyReceipt(sequence, tag))) return;
    message.results.set(result.id, { ...result, status: "delivered" });
    message.sealed.awaited.delete(peerPrefix);
    if (message.sealed.awaited.size === 0) message.done.resolve();
  }
}

/** A sealed message has results. Any other fails with `error`, and nothing of it was sent. */
function finishMessage({ sealed, done }: OutgoingMessage, error: Error): void {
  if (sealed) done.resolve();
  else done.reject(error);
}
