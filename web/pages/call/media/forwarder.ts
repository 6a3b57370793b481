import { decodeMembershipId, encodeMembershipId, type Frame } from "@rollcall/client";
import { concatBytes } from "../../../src/bytes.js";
import type { PageMessage, WorkerMessage } from "./media-protocol.js";

/** Each message of the forwarder is the sender's membership ID followed by an SFrame. */
const senderSize = 32;

/** It is "absent" without a URL, and "connecting" until the first dial has a result. */
export type MediaState = "absent" | "connecting" | "open" | "failed";

export interface MediaListener {
  readonly handleFrame: (frame: Frame) => void;
  /** An open connection has failed. The forwarder keeps no frames for the next one. */
  readonly handleLoss: () => unknown;
}

/** A connection to the frame forwarder, which redials for as long as the page lives. */
export class MediaConnection {
  state: MediaState = "absent";
  #worker: Worker | undefined;
  /** The worker for the first URL. */
  #idleWorker: Worker | undefined;
  #href: string | undefined;
  readonly #resultListeners = new Map<number, (isConfirmed: boolean) => void>();
  #frameCount = 0;

  constructor(
    private readonly roomId: string,
    private readonly listener: MediaListener,
  ) {
    // A guest learns the URL only after its admission, and the node that has served the page may be lost by then.
    this.#idleWorker = createWorker();
    this.#idleWorker.onerror = () => (this.#idleWorker = undefined);
  }

  /** Replaces the connection, unless it is to that forwarder already. */
  setUrl(mediaUrl: URL | undefined): void {
    const href = mediaUrl && formatEndpoint(mediaUrl, this.roomId);
    if (href === this.#href) return;
    this.#worker?.terminate();
    for (const resolve of this.#resultListeners.values()) resolve(false);
    this.#resultListeners.clear();
    [this.#href, this.#worker, this.state] = [href, undefined, href ? "connecting" : "absent"];
    if (!href) return;
    [this.#worker, this.#idleWorker] = [this.#idleWorker ?? createWorker(), undefined];
    this.#worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) => this.#handleMessage(data);
    this.#worker.onerror = () => (this.state = "failed");
    this.#postToWorker({ type: "connect", url: href });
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
    this.#worker?.postMessage(message);
  }
}

/** Accepts the WebSocket URLs that the page's Content-Security-Policy does. */
export function parseMediaUrl(text: string): URL | undefined {
  if (!URL.canParse(text)) return undefined;
  const url = new URL(text);
  const isAllowed =
    url.protocol === "wss:" || (url.protocol === "ws:" && ["127.0.0.1", "localhost"].includes(url.hostname));
  return isAllowed && url.hash === "" ? url : undefined;
}

function formatEndpoint(mediaUrl: URL, roomId: string): string {
  const url = new URL(mediaUrl);
  if (url.pathname === "/") url.pathname = "/v1/media";
  url.searchParams.set("room", roomId);
  url.searchParams.set("ping", "");
  return url.href;
}

function createWorker(): Worker {
  return new Worker("media-worker.js", { type: "module" });
}
