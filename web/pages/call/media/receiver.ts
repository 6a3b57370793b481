import {
  type Bytes,
  type Call,
  type ExportedKey,
  type Frame,
  FrameDecryptor,
  FrameError,
  type FrameHeader,
  getGeneration,
  type KeyIndex,
  LeaveReason,
  type Member,
  type MembershipId,
  parseFrameHeader,
} from "@rollcall/client";
import { decodeHeader } from "../../../src/sframe.js";

/** How long a frame waits for its key, which takes another path than the frame. P5 gives a new sender's key 5 s. */
const keyTimeoutMs = 5_000;
/** How long the SDK keeps the keys of a sender that has left. */
const departedRetentionMs = 10_000;
/** How long a message waits for its sender to enter the roster. It covers an outage that this device's membership outlasts. */
const senderTimeoutMs = 60_000;
const maxUnattributedFrameCount = 200;
const maxPendingSenderCount = 16_384;
const maxPendingFramesPerSender = 10;
const maxMessageIdCount = 16_384;

/** The decrypted messages, oldest first. A call's replay windows cover neither its exported keys nor the next call. */
const messageIds = new Set<string>();

/** The outcome of a sender's latest frame. */
export interface Reception {
  readonly keyIndex: KeyIndex;
  readonly isDecrypted: boolean;
  readonly receivedAtMs: number;
}

interface ReceivedFrame extends Frame, FrameHeader {
  readonly receivedAtMs: number;
  /** Until when it waits for its key. */
  readonly keyDeadlineMs: number;
}

interface Departure {
  readonly member: Member;
  readonly reason: LeaveReason;
  readonly leftAtMs: number;
}

/** Decrypts the frames of one call, and goes on trying after the device has left it. */
export class FrameReceiver {
  /** The roster. Once the call has ended, its last version. */
  readonly members = new Map<MembershipId, Member>();
  /** Has only keys that `members` has. */
  readonly receptions = new Map<MembershipId, Reception>();
  /** Oldest first. A sender's last frames take another path than its leave, and can arrive after it. */
  readonly #departures = new Map<MembershipId, Departure>();
  readonly #pendingFrames = new Map<MembershipId, ReceivedFrame[]>();
  /** The messages of senders that the roster lacks, oldest first. A server that does not answer delays their joins. */
  #unattributedFrames: ReceivedFrame[] = [];
  /** When the call last became current again after an outage of its server. */
  #resumedAtMs: number | undefined;
  /** Every key that the device held when it left, by sender and generation. */
  #retainedKeys: Promise<Map<string, FrameDecryptor>> | undefined;

  /** `onMessage` gets each frame that is not silence, with its text if it decrypted, and its sender if that is known. */
  constructor(
    private readonly call: Call,
    private readonly onMessage: (sender: Member | undefined, text: string | undefined) => void,
  ) {
    call.on("roster", (changes) => {
      for (const change of changes) {
        if (change.kind === "removed") this.#removeMember(change.member, change.reason);
        else this.members.set(change.member.id, change.member);
      }
      this.#attributeFrames();
    });
    call.on("receiverKey", (sender) => this.#retryFrames(sender));
    let wasInterrupted = false;
    call.on("state", ({ phase }) => {
      if (phase === "joined" && wasInterrupted) this.#resumedAtMs = performance.now();
      wasInterrupted = phase === "reconnecting" || (wasInterrupted && phase === "joining");
      if (phase === "ended") this.#retainedKeys = call.exportReceiverKeys().then(createDecryptors);
    });
  }

  handleFrame(frame: Frame): void {
    try {
      const receivedAtMs = performance.now();
      void this.#processFrame({
        ...frame,
        ...parseFrameHeader(frame.data),
        receivedAtMs,
        keyDeadlineMs: receivedAtMs + keyTimeoutMs,
      });
    } catch {
      // Anyone can send to the forwarder, and a frame without a header says nothing about a member.
    }
  }

  /** Gives up on the frames whose key has not arrived in time, and forgets old departures. */
  expireFrames(): void {
    for (const [sender, frames] of this.#pendingFrames) {
      if (frames.some(isOverdue)) this.#retryFrames(sender);
    }
    for (const [id, { leftAtMs }] of this.#departures) {
      if (performance.now() - leftAtMs <= departedRetentionMs) break;
      this.#departures.delete(id);
    }
    const [nowMs, resumedAtMs] = [performance.now(), this.#resumedAtMs];
    if (resumedAtMs !== undefined && nowMs - resumedAtMs > keyTimeoutMs) {
      // Their senders have come and gone during the outage.
      this.#resumedAtMs = undefined;
      this.#takeUnattributedFrames((frame) => frame.receivedAtMs <= resumedAtMs).forEach(() =>
        this.onMessage(undefined, undefined),
      );
    }
    // Anyone can send to the forwarder, so nothing is shown for a sender that a current roster lacks.
    if (this.call.getState().phase !== "reconnecting" && this.#resumedAtMs === undefined)
      this.#takeUnattributedFrames((frame) => nowMs - frame.receivedAtMs > senderTimeoutMs);
  }

  /** Gives the messages of the senders that have entered the roster a new wait for their keys. */
  #attributeFrames(): void {
    for (const frame of this.#takeUnattributedFrames(({ sender }) => this.members.has(sender)))
      void this.#processFrame({ ...frame, keyDeadlineMs: performance.now() + keyTimeoutMs });
  }

  #takeUnattributedFrames(isTaken: (frame: ReceivedFrame) => boolean): ReceivedFrame[] {
    const taken = this.#unattributedFrames.filter(isTaken);
    if (taken.length > 0) this.#unattributedFrames = this.#unattributedFrames.filter((frame) => !taken.includes(frame));
    return taken;
  }

  #removeMember(member: Member, reason: LeaveReason): void {
    this.members.delete(member.id);
    this.receptions.delete(member.id);
    this.#departures.delete(member.id);
    this.#departures.set(member.id, { member, reason, leftAtMs: performance.now() });
  }

  #retryFrames(sender: MembershipId): void {
    const frames = this.#pendingFrames.get(sender) ?? [];
    this.#pendingFrames.delete(sender);
    for (const frame of frames) void this.#processFrame(frame);
  }

  async #processFrame(frame: ReceivedFrame): Promise<void> {
    let plaintext: Bytes | undefined;
    try {
      plaintext = await this.#decryptFrame(frame);
    } catch (error) {
      const code = error instanceof FrameError ? error.code : undefined;
      if (code === "replay") return;
      const isEarly = code === "missing-key" || code === "unknown-sender";
      if (isEarly && !this.#retainedKeys && !isOverdue(frame) && this.#holdFrame(frame)) return;
    }
    const departure = this.#departures.get(frame.sender);
    // The SDK refuses the frames of a member that a moderator has removed, and the page does not announce them.
    const isReportable = plaintext !== undefined || departure?.reason === LeaveReason.HANG_UP;
    const sender = this.members.get(frame.sender) ?? (isReportable ? departure?.member : undefined);
    if (!sender && !departure && frame.plaintextSize > 0 && !this.#retainedKeys) {
      // A copy, because `data` is a view of a whole batch.
      if (this.#unattributedFrames.push({ ...frame, data: frame.data.slice() }) > maxUnattributedFrameCount)
        this.#unattributedFrames.shift();
    }
    if (!sender || (plaintext?.length && !recordMessage(frame))) return;
    const { keyIndex, receivedAtMs } = frame;
    if (this.members.has(sender.id) && receivedAtMs >= (this.receptions.get(sender.id)?.receivedAtMs ?? 0)) {
      this.receptions.set(sender.id, { keyIndex, receivedAtMs, isDecrypted: plaintext !== undefined });
    }
    if (frame.plaintextSize > 0) this.onMessage(sender, plaintext && new TextDecoder().decode(plaintext));
  }

  async #decryptFrame(frame: ReceivedFrame): Promise<Bytes | undefined> {
    if (!this.#retainedKeys) return this.call.decrypt(frame);
    return (await this.#retainedKeys).get(formatGeneration(frame.sender, frame.keyIndex))?.decrypt(frame.data);
  }

  #holdFrame(frame: ReceivedFrame): boolean {
    const frames = this.#pendingFrames.get(frame.sender) ?? [];
    if (frames.length >= maxPendingFramesPerSender || this.#pendingFrames.size >= maxPendingSenderCount) return false;
    this.#pendingFrames.set(frame.sender, [...frames, frame]);
    return true;
  }
}

/** Returns whether the authenticated `frame` is new to this page. */
function recordMessage({ sender, data }: Frame): boolean {
  const { keyId, counter } = decodeHeader(data);
  const id = `${sender} ${keyId} ${counter}`;
  if (messageIds.has(id)) return false;
  const [oldestId] = messageIds.add(id);
  if (oldestId && messageIds.size > maxMessageIdCount) messageIds.delete(oldestId);
  return true;
}

/** Ignores the keys' validity, as a departed device could. */
function createDecryptors(keys: ExportedKey[]): Map<string, FrameDecryptor> {
  const noExpiry = { validUntilMs: Infinity, validForMs: Infinity };
  return new Map(
    keys.map((key) => [formatGeneration(key.sender, key.index), new FrameDecryptor({ ...key, ...noExpiry })]),
  );
}

function formatGeneration(sender: MembershipId, keyIndex: KeyIndex): string {
  return `${sender} ${getGeneration(keyIndex)}`;
}

function isOverdue(frame: ReceivedFrame): boolean {
  return performance.now() > frame.keyDeadlineMs;
}
