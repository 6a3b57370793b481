import { type Clock, decodeMembershipId, encodeMembershipId, type Frame } from "@rollcall/client";

const senderSize = 32;
const redialDelay = 1_000_000;
/** Like real media, a frame is dropped instead of queued behind this many bytes. */
const maxBufferedSize = 64 << 10;

/** A connection to the frame forwarder, which redials for as long as the page lives. */
export class MediaConnection {
  readonly #url: URL;
  #socket: WebSocket;

  constructor(
    mediaUrl: string,
    roomId: string,
    private readonly clock: Clock,
    private readonly onFrame: (frame: Frame) => void,
  ) {
    this.#url = new URL(mediaUrl);
    if (this.#url.pathname === "/") this.#url.pathname = "/v1/media";
    this.#url.searchParams.set("room", roomId);
    this.#socket = this.#dial();
  }

  get isOpen(): boolean {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  send(frame: Frame): void {
    if (!this.isOpen) throw new Error("the media forwarder is not connected");
    if (this.#socket.bufferedAmount > maxBufferedSize) throw new Error("the media connection is congested");
    const message = new Uint8Array(senderSize + frame.data.length);
    message.set(encodeMembershipId(frame.sender));
    message.set(frame.data, senderSize);
    this.#socket.send(message);
  }

  #dial(): WebSocket {
    const socket = new WebSocket(this.#url);
    socket.binaryType = "arraybuffer";
    socket.onclose = () => this.clock.startTimer(redialDelay, () => (this.#socket = this.#dial()));
    socket.onmessage = ({ data }) => {
      if (!(data instanceof ArrayBuffer) || data.byteLength <= senderSize) return;
      const sender = decodeMembershipId(new Uint8Array(data, 0, senderSize));
      this.onFrame({ sender, data: new Uint8Array(data, senderSize) });
    };
    return socket;
  }
}
