import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Clock, millisecond } from "./clock.js";
import { Dating, type FrameDates } from "./dating.js";
import { convertToError, ServerError } from "./errors.js";
import type { Receipt } from "./generated/rollcall/v1/common_pb.js";
import {
  ClientFrameSchema,
  type ClientMessageSchema,
  type Reply,
  type ServerFrame,
  ServerFrameSchema,
} from "./generated/rollcall/v1/device_pb.js";

const subprotocol = "rollcall.v1.proto";
const maxServerFrameSize = 32 << 20;
/** Queued messages are combined into one frame up to these limits, which are below the server's. */
const maxBatchSize = 256 << 10;
const maxBatchMessageCount = 1_024;
/** The cap on a server's stated write delay. With it, a missing key is still requested within 10 s (P5). */
const maxPaceMs = 1_000;

/** Returns how long the server now delays its writes. */
export const getPace = ({ paceMs }: ServerFrame): number => Math.min(paceMs, maxPaceMs) * millisecond;

export type MessageBody = NonNullable<MessageInitShape<typeof ClientMessageSchema>["body"]>;

/** The part of a WebSocket that the SDK uses. The standard class and the `ws` package both have it. */
export interface Socket {
  binaryType: string;
  addEventListener(type: "open" | "close" | "error", listener: () => void): void;
  addEventListener(type: "message", listener: (event: { data: unknown }) => void): void;
  send(data: Uint8Array): void;
  close(): void;
}

export type SocketConstructor = new (url: string, protocol: string) => Socket;

export interface ConnectionListener {
  handleOpen(connection: Connection): void;
  handleFrame(connection: Connection, frame: ServerFrame, dates: FrameDates, size: number): void;
  /** A part of a frame has arrived. */
  handleFragment(connection: Connection): void;
  handleHeartbeat(connection: Connection, intervalMs: number): void;
  /** Not called after `close`. */
  handleLoss(connection: Connection, error: Error): void;
}

/** One WebSocket to the home server: framing, dating and request IDs. */
export class Connection {
  isClosed = false;
  /** Set by the owner, as it processes this connection's frames. */
  hasSnapshot = false;
  hasFragments = false;
  /** Whether it was dialled for a MoveRequest. */
  isMoveTarget = false;
  keyRecordCount = 0;
  readonly #socket: Socket;
  readonly #dating: Dating;
  readonly #replyHandlers = new Map<number, (reply: Reply) => void>();
  /** The fragments of the next frame, and their total size. */
  #fragments: Uint8Array[] = [];
  #fragmentSize = 0;
  #lastRequestId = 0;
  #queue: { requestId: number; body: MessageBody }[] = [];
  #queuedSize = 0;
  /** The count of installed key records, if the server has yet to be told. */
  #unreportedKeyCount: number | undefined;

  /** `url` can have the resume mark, so errors name `nodeUrl` instead. */
  constructor(
    socketConstructor: SocketConstructor,
    url: string,
    nodeUrl: string,
    clock: Clock,
    private readonly listener: ConnectionListener,
  ) {
    this.#dating = new Dating(clock);
    try {
      this.#socket = new socketConstructor(url, subprotocol);
    } catch (error) {
      // The message of `error` can contain `url`.
      throw new Error(`the WebSocket constructor refused ${nodeUrl} with a ${convertToError(error).name}`);
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.addEventListener("open", () => listener.handleOpen(this));
    this.#socket.addEventListener("message", ({ data }) => this.#readFrame(data));
    // Browsers do not tell scripts why a WebSocket failed.
    this.#socket.addEventListener("error", () => this.fail(new Error(`the connection to ${nodeUrl} failed`)));
    this.#socket.addEventListener("close", () => this.fail(new Error(`the connection to ${nodeUrl} closed`)));
  }

  /** Whether it is the target of a move, and has had no roster yet. */
  get isMoving(): boolean {
    return this.isMoveTarget && !this.hasSnapshot;
  }

  /** Writes a message at once, together with those that are queued. */
  send(body: MessageBody, requestId = 0): void {
    this.#queue.push({ requestId, body });
    this.flush();
  }

  /** Adds a message to the next frame. */
  enqueue(body: MessageBody): void {
    this.#queue.push({ requestId: 0, body });
    if (body.case === "keyBundle") this.#queuedSize += body.value.ciphertexts?.length ?? 0;
    if (this.#queuedSize >= maxBatchSize || this.#queue.length >= maxBatchMessageCount) this.flush();
  }

  /** Reports with the next frame that `keyCount` records are installed. `isDue` makes `flush` write one for that. */
  acknowledgeKeys(keyCount: number, isDue: boolean): void {
    this.#unreportedKeyCount = keyCount;
    if (isDue) this.#enqueueAcknowledgement();
  }

  /** Writes the count of installed records at once, unless the server has it. */
  flushAcknowledgement(): void {
    this.#enqueueAcknowledgement();
    this.flush();
  }

  /** Writes the queued messages as one frame, unless there are none or the connection is closed. */
  flush(): void {
    if (this.#queue.length === 0) return;
    this.#enqueueAcknowledgement();
    const frame = create(ClientFrameSchema, { stamp: this.#dating.createStamp(), messages: this.#queue });
    this.#queue = [];
    this.#queuedSize = 0;
    if (!this.isClosed) this.#socket.send(toBinary(ClientFrameSchema, frame));
  }

  #enqueueAcknowledgement(): void {
    if (this.#unreportedKeyCount === undefined) return;
    const value = { keyCount: BigInt(this.#unreportedKeyCount) };
    this.#queue.push({ requestId: 0, body: { case: "keyAcknowledgement", value } });
    this.#unreportedKeyCount = undefined;
  }

  /** Settles when the owner passes the answer to `handleReply`, and never if there is none. */
  sendRequest(body: MessageBody): Promise<Receipt> {
    return new Promise((resolve, reject) => {
      this.#replyHandlers.set(++this.#lastRequestId, ({ result }) => {
        if (result.case === "receipt") resolve(result.value);
        else reject(result.case ? new ServerError(result.value) : new Error("the server's reply has no result"));
      });
      this.send(body, this.#lastRequestId);
    });
  }

  handleReply(reply: Reply): void {
    this.#replyHandlers.get(reply.requestId)?.(reply);
    this.#replyHandlers.delete(reply.requestId);
  }

  close(): void {
    if (this.isClosed) return;
    this.isClosed = true;
    this.#socket.close();
  }

  /** Closes the connection, and reports it as lost. */
  fail(error: Error): void {
    if (this.isClosed) return;
    this.close();
    this.listener.handleLoss(this, error);
  }

  #readFrame(data: unknown): void {
    if (this.isClosed) return;
    let frame: ServerFrame;
    let size: number;
    try {
      if (!(data instanceof ArrayBuffer) || data.byteLength > maxServerFrameSize) {
        throw new Error(`expected a binary message of at most ${maxServerFrameSize} bytes`);
      }
      frame = fromBinary(ServerFrameSchema, new Uint8Array(data));
      size = data.byteLength;
      if (frame.fragment.length > 0) {
        this.#fragments.push(frame.fragment);
        size = this.#fragmentSize += frame.fragment.length;
        if (size > maxServerFrameSize) throw new Error(`its fragments have more than ${maxServerFrameSize} bytes`);
      }
      if (frame.isLastFragment) frame = fromBinary(ServerFrameSchema, this.#takeFragments());
    } catch (error) {
      this.fail(new Error(`the server sent an invalid frame: ${convertToError(error).message}`));
      return;
    }
    if (frame.fragment.length > 0) this.listener.handleFragment(this);
    else if (!frame.stamp && frame.heartbeatIntervalMs > 0)
      this.listener.handleHeartbeat(this, frame.heartbeatIntervalMs);
    else this.listener.handleFrame(this, frame, this.#dating.readStamp(frame.stamp), size);
  }

  #takeFragments(): Uint8Array {
    const joined = new Uint8Array(this.#fragmentSize);
    let offset = 0;
    for (const fragment of this.#fragments) {
      joined.set(fragment, offset);
      offset += fragment.length;
    }
    this.#fragments = [];
    this.#fragmentSize = 0;
    return joined;
  }
}
