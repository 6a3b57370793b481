// Attaches the transform worker to the RTP senders and receivers of a call, and supplies it with keys.

import { TaskQueue } from "./batches.js";
import type { Call } from "./call.js";
import { convertToError, FrameError } from "./errors.js";
import type { ExportedSenderKey } from "./exported-key.js";
import type { MembershipId } from "./identity.js";
import { trackCount } from "./keyring/media-key.js";
import type { Member } from "./roster.js";
import { findLayout } from "./webrtc/codecs.js";
import type { CallEndMessage, PageMessage, TransformOptions, WorkerMessage } from "./webrtc/messages.js";

declare global {
  interface RTCConfiguration {
    /** Chromium only. No frame of the connection then bypasses a transform. */
    encodedInsertableStreams?: boolean;
  }
}

export interface AttachOptions {
  /** Receives the error of an unsupported codec, or of a worker that failed. The default is `reportError`. */
  readonly onError?: (error: Error) => void;
  /** Ends the blank frames that an SFU inserts into a muted track. A receiver drops those without asking for a key. */
  readonly injectedTrailer?: Uint8Array | undefined;
  /** @internal */
  readonly format?: PageFormat;
}

/**
 * The page's half of a frame format.
 * @internal
 */
export interface PageFormat {
  readonly workerName: string;
  createWorker(): Worker;
  exportSenderKey(call: Call, track: number): Promise<ExportedSenderKey>;
}

/** @internal */
export const sframePageFormat: PageFormat = {
  workerName: "transform-worker.js",
  // Bundlers find a worker's file only in this exact form of `new Worker(new URL(...))`.
  createWorker: () => new Worker(new URL("./transform-worker.js", import.meta.url), { type: "module" }),
  exportSenderKey: (call, track) => call.exportSenderKey(track),
};

export interface SenderAttachment {
  /** Erases the keys in the worker. The transform stays, and drops every later frame. */
  close(): void;
}

export interface ReceiverAttachment extends SenderAttachment {
  /** Names the membership whose frames arrive from now on, for an SFU that reuses receivers. */
  setSender(sender: MembershipId): void;
}

const workersByFormat = new Map<PageFormat, Worker>();
const usedTracks = new WeakMap<Call, Set<number>>();
const callIds = new WeakMap<Call, number>();
let callCount = 0;

/**
 * Starts the worker of `format`, unless it is running.
 * @internal
 */
export function getWorker(format: PageFormat): Worker {
  const running = workersByFormat.get(format);
  if (running) return running;
  const worker = format.createWorker();
  workersByFormat.set(format, worker);
  worker.addEventListener("error", () => workersByFormat.delete(format), { once: true });
  return worker;
}

/** Returns the ID under which the worker keeps the replay windows of `call`, until the call ends. */
function getCallId(call: Call): number {
  const knownId = callIds.get(call);
  if (knownId !== undefined) return knownId;
  const callId = callCount++;
  callIds.set(call, callId);
  call.on("state", ({ phase }) => {
    if (phase !== "ended") return;
    for (const worker of workersByFormat.values()) worker.postMessage({ callId } satisfies CallEndMessage);
  });
  return callId;
}

/** Chromium offers this only as an option of `setParameters`. After a failure, each receiver asks at its timeout. */
function generateKeyFrame(sender: RTCRtpSender): void {
  const parameters = sender.getParameters();
  const encodingOptions = parameters.encodings.map(() => ({ keyFrame: true }));
  sender.setParameters(parameters, { encodingOptions }).catch(() => undefined);
}

/** The page's end of one transform. */
class Attachment {
  /** What `close` runs. */
  readonly cleanups: (() => void)[] = [];
  readonly #port: MessagePort;
  /** Exports take different times, and a later one must not be overtaken. */
  readonly #queue: TaskQueue;
  readonly #onError: (error: Error) => void;

  constructor(
    call: Call,
    connection: Pick<RTCPeerConnection, "getConfiguration">,
    private readonly target: RTCRtpSender | RTCRtpReceiver,
    direction: TransformOptions["direction"],
    { onError = (error) => reportError(error), injectedTrailer, format = sframePageFormat }: AttachOptions,
    onMissingKey?: (data: Uint8Array<ArrayBuffer>) => void,
  ) {
    if (typeof RTCRtpScriptTransform === "undefined") {
      throw new TypeError("this browser has no RTCRtpScriptTransform, so it cannot encrypt WebRTC media");
    }
    // Without it, Chromium accepts and ignores a transform that is set after the task that created `target`.
    if (connection.getConfiguration().encodedInsertableStreams === false) {
      throw new TypeError(
        "the RTCPeerConnection needs encodedInsertableStreams: true, or its frames can bypass the encryption",
      );
    }
    const used = getWorker(format);
    const handleFailure = () => onError(new Error(`${format.workerName} failed, so no frame passes`));
    used.addEventListener("error", handleFailure);
    this.cleanups.push(() => used.removeEventListener("error", handleFailure));

    const { port1, port2 } = new MessageChannel();
    const callId = getCallId(call.getTarget());
    const options: TransformOptions = { direction, callId, port: port2, isMuted: true, injectedTrailer };
    target.transform = new RTCRtpScriptTransform(used, options, [port2]);
    port1.onmessage = ({ data: message }: MessageEvent<WorkerMessage>) => {
      if (message.type === "codecRequest") this.#answerCodecRequest(message.payloadType);
      else if (message.type === "missingKey") onMissingKey?.(message.data);
      else if (message.type === "keyFrameRequest") generateKeyFrame(target as RTCRtpSender);
      else {
        const isGranted = call.claimWorkerTrack(message.sender, message.track);
        port1.postMessage({ type: "track", isGranted } satisfies PageMessage);
      }
    };
    this.#port = port1;
    this.#queue = new TaskQueue((error) => onError(convertToError(error)));
    this.#onError = onError;
  }

  /** Overtakes the keys that are being exported. */
  sendMessage(message: PageMessage): void {
    this.#port.postMessage(message);
  }

  sendKeys(createMessage: () => Promise<PageMessage>): void {
    void this.#queue.add(async () => this.#port.postMessage(await createMessage()));
  }

  close(lastMessage: PageMessage): void {
    for (const cleanup of this.cleanups.splice(0)) cleanup();
    this.#port.postMessage(lastMessage);
    this.#port.close();
  }

  #answerCodecRequest(payloadType: number | undefined): void {
    const codec = this.target.getParameters().codecs.find((codec) => codec.payloadType === payloadType);
    this.#port.postMessage({ type: "codec", codec } satisfies PageMessage);
    const layout = findLayout(codec ?? { mimeType: `the unnegotiated payload type ${String(payloadType)}` });
    if (layout instanceof Error) this.#onError(layout);
  }
}

/** Encrypts the frames of `rtpSender`, on a track of its own. Call it before `connection` negotiates that sender. */
export function attachSender(
  call: Call,
  connection: Pick<RTCPeerConnection, "getConfiguration">,
  rtpSender: RTCRtpSender,
  options: AttachOptions = {},
): SenderAttachment {
  const tracks = usedTracks.get(call.getTarget()) ?? new Set<number>();
  // From the top, to leave the low numbers to the application's own frames.
  let track = trackCount - 1;
  while (tracks.has(track)) track--;
  if (track === 0) throw new RangeError(`the call has ${tracks.size} attached senders, which is the limit`);
  const attachment = new Attachment(call, connection, rtpSender, "encrypt", options);
  usedTracks.set(call.getTarget(), tracks.add(track));
  const exportKey = async (): Promise<PageMessage> => {
    try {
      return { type: "senderKey", key: await (options.format ?? sframePageFormat).exportSenderKey(call, track) };
    } catch (error) {
      if (!(error instanceof FrameError)) throw error;
      return { type: "senderKey", key: undefined };
    }
  };
  // The event also occurs for a key that exists already.
  const removeListener = call.on("senderKey", () => attachment.sendKeys(exportKey));
  const stopFollowing = call.followSending((isAllowed) => attachment.sendMessage({ type: "sending", isAllowed }));
  attachment.cleanups.push(removeListener, stopFollowing, () => tracks.delete(track));
  return { close: () => attachment.close({ type: "senderKey", key: undefined }) };
}

/**
 * Decrypts the frames of `rtpReceiver`, which come from the membership `sender`, or from a later one of the same
 * device. Call it at once in the "track" event.
 */
export function attachReceiver(
  call: Call,
  connection: Pick<RTCPeerConnection, "getConfiguration">,
  rtpReceiver: RTCRtpReceiver,
  sender: MembershipId,
  options: AttachOptions = {},
): ReceiverAttachment {
  // `data` is only the start of a frame, so decrypting it fails. The attempt makes the call request the missing key.
  const requestKey = (data: Uint8Array<ArrayBuffer>) => void call.decrypt({ sender, data }).catch(() => undefined);
  const attachment = new Attachment(call, connection, rtpReceiver, "decrypt", options, requestKey);
  let device: Member | undefined;
  // A summary omits a muted listener, whose next membership could then not be matched with `sender`.
  let lookup: { readonly id: MembershipId; readonly controller: AbortController } | undefined;
  const lookUpDevice = (id: MembershipId) => {
    if (lookup?.id === id) return;
    lookup?.controller.abort();
    const { signal } = (lookup = { id, controller: new AbortController() }).controller;
    call.fetchUnlistedMember(id, signal).then(
      () => !signal.aborted && sender === id && setSender(id),
      () => undefined,
    );
  };
  const setSender = (id: MembershipId) => {
    device = call.findLatestMember(id) ?? (id === sender ? device : undefined);
    sender = device?.id ?? id;
    if (!device) lookUpDevice(id);
    attachment.sendKeys(async () => ({
      type: "receiverKeys",
      isForbidden: call.getMember(sender)?.maySend === false,
      keys: await call.exportReceiverKeys(sender),
    }));
  };
  attachment.cleanups.push(
    () => lookup?.controller.abort(),
    call.on("receiverKey", (id) => id === sender && setSender(id)),
    call.on("state", () => setSender(sender)),
    call.on("roster", (changes) => {
      for (const { kind, member } of changes) {
        const isSameDevice = member.userId === device?.userId && member.deviceId === device.deviceId;
        if (member.id === sender || (kind === "added" && isSameDevice)) setSender(member.id);
      }
    }),
  );
  setSender(sender);
  return { setSender, close: () => attachment.close({ type: "receiverKeys", keys: [] }) };
}
