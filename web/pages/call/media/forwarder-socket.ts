import type { SendRequest, WorkerMessage } from "./media-protocol.js";

/** A ping is the number of the last frame sent. The forwarder returns it once it has forwarded that frame. */
const pingSize = 4;
const pingIntervalMs = 1_000;
/** Intervals are counted instead of time, so a frozen page does not blame the forwarder when it wakes. */
const maxSilentIntervalCount = 4;
const maxDialIntervalCount = 10;
const maxBufferedSize = 64 << 10;
/** A frame that waited here through a freeze may be under a key that has expired since. */
const maxFrameAgeMs = 500;

export interface SocketListener {
  readonly postToPage: (message: WorkerMessage) => void;
  readonly handleMessage: (message: Uint8Array) => void;
  readonly handleClose: () => void;
}

/** One WebSocket to the forwarder. It closes when the forwarder stops returning pings. */
export class ForwarderSocket {
  hasOpened = false;
  readonly #socket: WebSocket;
  readonly #pingTimer = setInterval(() => this.#checkLiveness(), pingIntervalMs);
  /** A forwarder that has not announced pings would close the connection on one. */
  #returnsPings = false;
  #silentIntervalCount = 0;
  #lastFrameNumber = 0;
  readonly #unconfirmedFrameNumbers = new Set<number>();

  constructor(
    url: string,
    private readonly listener: SocketListener,
  ) {
    this.#socket = new WebSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      this.hasOpened = true;
      listener.postToPage({ type: "status", isOpen: true });
    };
    this.#socket.onclose = () => this.close();
    this.#socket.onmessage = ({ data }) => {
      if (!(data instanceof ArrayBuffer)) return;
      if (data.byteLength === pingSize) this.#handlePing(new DataView(data).getUint32(0));
      else listener.handleMessage(new Uint8Array(data));
    };
  }

  sendFrame({ frameNumber, message, createdAtMs }: SendRequest): void {
    const isWritable = this.#socket.readyState === WebSocket.OPEN && this.#socket.bufferedAmount <= maxBufferedSize;
    if (!isWritable || Math.abs(Date.now() - createdAtMs) > maxFrameAgeMs) {
      this.listener.postToPage({ type: "result", frameNumber, isConfirmed: false });
      return;
    }
    this.#socket.send(message);
    this.#lastFrameNumber = frameNumber;
    this.#unconfirmedFrameNumbers.add(frameNumber);
    if (this.#returnsPings) this.#sendPing();
    else this.#reportResults(frameNumber, true);
  }

  #sendPing(): void {
    const ping = new DataView(new ArrayBuffer(pingSize));
    ping.setUint32(0, this.#lastFrameNumber);
    this.#socket.send(ping);
  }

  #handlePing(frameNumber: number): void {
    this.#returnsPings = true;
    this.#silentIntervalCount = 0;
    this.#reportResults(frameNumber, true);
  }

  #checkLiveness(): void {
    const isDialing = this.#socket.readyState === WebSocket.CONNECTING;
    if (!isDialing && !this.#returnsPings) return;
    this.#silentIntervalCount++;
    if (this.#silentIntervalCount > (isDialing ? maxDialIntervalCount : maxSilentIntervalCount)) this.close();
    else if (!isDialing) this.#sendPing();
  }

  #reportResults(maxFrameNumber: number, isConfirmed: boolean): void {
    for (const frameNumber of this.#unconfirmedFrameNumbers) {
      if (frameNumber > maxFrameNumber) return;
      this.#unconfirmedFrameNumbers.delete(frameNumber);
      this.listener.postToPage({ type: "result", frameNumber, isConfirmed });
    }
  }

  /** Does not wait for the closing handshake, which a hung forwarder never completes. */
  close(): void {
    clearInterval(this.#pingTimer);
    this.#socket.onclose = this.#socket.onmessage = null;
    this.#socket.close();
    this.#reportResults(Infinity, false);
    this.listener.postToPage({ type: "status", isOpen: false });
    this.listener.handleClose();
  }
}
