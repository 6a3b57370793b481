import { decodeMembershipId, encodeMembershipId, type Frame } from "@rollcall/client";
import { concatBytes } from "../../src/bytes.js";
import type { PageMessage, WorkerMessage } from "./media-protocol.js";

/** Each message of the forwarder is the sender's membership ID followed by an SFrame. */
const senderSize = 32;

/** A connection to the frame forwarder, which redials for as long as the page lives. */
export class MediaConnection {
  isOpen = false;
  readonly #worker = new Worker("media-worker.js", { type: "module" });

  constructor(mediaUrl: string, roomId: string, onFrame: (frame: Frame) => void) {
    const url = URL.canParse(mediaUrl) ? new URL(mediaUrl) : undefined;
    if (url?.protocol !== "ws:" && url?.protocol !== "wss:") {
      throw new Error(`the link's media URL is ${JSON.stringify(mediaUrl)}, expected ws or wss`);
    }
    if (url.pathname === "/") url.pathname = "/v1/media";
    url.searchParams.set("room", roomId);
    this.#postToWorker({ type: "connect", url: url.href });
    this.#worker.onmessage = ({ data: message }: MessageEvent<WorkerMessage>) => {
      if (message.type === "status") {
        this.isOpen = message.isOpen;
        return;
      }
      let offset = 0;
      for (const size of message.sizes) {
        const bytes = message.data.subarray(offset, (offset += size));
        onFrame({ sender: decodeMembershipId(bytes.subarray(0, senderSize)), data: bytes.subarray(senderSize) });
      }
      this.#postToWorker({ type: "acknowledge" });
    };
  }

  send({ sender, data }: Frame): void {
    if (!this.isOpen) throw new Error("the media forwarder is not connected");
    this.#postToWorker({
      type: "send",
      message: concatBytes(encodeMembershipId(sender), data),
      createdAtMs: Date.now(),
    });
  }

  #postToWorker(message: PageMessage): void {
    this.#worker.postMessage(message);
  }
}
