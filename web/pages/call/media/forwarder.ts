import { decodeMembershipId, encodeMembershipId, type Frame } from "@rollcall/client";
import { concatBytes } from "../../../src/bytes.js";
import type { PageMessage, WorkerMessage } from "./media-protocol.js";

/** Each message of the forwarder is the sender's membership ID followed by an SFrame. */
const senderSize = 32;

/** "connecting" lasts until the first dial has a result. */
export type MediaState = "connecting" | "open" | "failed";

export interface MediaListener {
  readonly handleFrame: (frame: Frame) => void;
  /** An open connection has failed. The forwarder keeps no frames for the next one. */
  readonly handleLoss: () => unknown;
}

/** A connection to the frame forwarder, which redials for as long as the page lives. */
export class MediaConnection {
  state: MediaState = "connecting";
  readonly #worker = new Worker("media-worker.js", { type: "module" });
  readonly #resultListeners = new Map<number, (isConfirmed: boolean) => void>();
  #frameCount = 0;

  constructor(
    mediaUrl: URL,
    roomId: string,
    private readonly listener: MediaListener,
  ) {
    const url = new URL(mediaUrl);
    if (url.pathname === "/") url.pathname = "/v1/media";
    url.searchParams.set("room", roomId);
    url.searchParams.set("ping", "");
    this.#postToWorker({ type: "connect", url: url.href });
    this.#worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) => this.#handleMessage(data);
    this.#worker.onerror = () => (this.state = "failed");
  }

  /** P6: Firefox connects one WebSocket to an IP address at a time, so a redial can block that of the device. */
  setRedialsPaused(isPaused: boolean): void {
    this.#postToWorker({ type: "pause-redials", isPaused });
  }

  /** Resolves to whether the forwarder confirms the frame. */
  send({ sender, data }: Frame): Promise<boolean> {
    const frameNumber = ++this.#frameCount;
    const message = concatBytes(encodeMembershipId(sender), data);
    this.#postToWorker({ type: "send", frameNumber, message, createdAtMs: Date.now() });
    return new Promise((resolve) => this.#resultListeners.set(frameNumber, resolve));
  }

  #handleMessage(message: WorkerMessage): void {
    if (message.type === "status") {
      if (this.state === "open" && !message.isOpen) this.listener.handleLoss();
      this.state = message.isOpen ? "open" : "failed";
    } else if (message.type === "result") {
      this.#resultListeners.get(message.frameNumber)?.(message.isConfirmed);
      this.#resultListeners.delete(message.frameNumber);
    } else {
      let offset = 0;
      for (const size of message.sizes) {
        const bytes = message.data.subarray(offset, (offset += size));
        this.listener.handleFrame({
          sender: decodeMembershipId(bytes.subarray(0, senderSize)),
          data: bytes.subarray(senderSize),
        });
      }
      this.#postToWorker({ type: "acknowledge" });
    }
  }

  #postToWorker(message: PageMessage): void {
    this.#worker.postMessage(message);
  }
}
