import { WebSocket } from "ws";
import type { Socket } from "../../src/index.js";

/** The path of one device's WebSockets. It delays everything, in order, and holds it while the path is cut, as TCP would. */
export class NetworkPath {
  readonly #queue: { isDue: boolean; readonly deliver: () => void }[] = [];
  readonly #sockets = new Set<WebSocket>();
  #isCut = false;

  constructor(
    private readonly delayMs: number,
    private readonly onUpload: (data: Uint8Array) => void,
  ) {}

  setCut(isCut: boolean): void {
    this.#isCut = isCut;
    this.#deliverDue();
  }

  resetConnections(): void {
    for (const socket of this.#sockets) socket.terminate();
  }

  createSocketClass(): new (url: string, protocol: string) => Socket {
    const openSocket = (url: string, protocol: string) => this.#openSocket(url, protocol);
    return function (url: string, protocol: string) {
      return openSocket(url, protocol);
    } as unknown as new () => Socket;
  }

  #openSocket(url: string, protocol: string): Socket {
    const events = new EventTarget();
    let socket: WebSocket | undefined;
    let isClosed = false;
    const forwardEvent = (event: Event) => this.#enqueue(() => isClosed || events.dispatchEvent(event));
    this.#enqueue(() => {
      if (isClosed) return;
      const opened = (socket = new WebSocket(url, protocol));
      opened.binaryType = "arraybuffer";
      this.#sockets.add(opened);
      opened.on("open", () => forwardEvent(new Event("open"))).on("error", () => undefined);
      opened.on("message", (data) => forwardEvent(new MessageEvent("message", { data })));
      opened.on("close", () => {
        this.#sockets.delete(opened);
        forwardEvent(new Event("close"));
      });
    });
    return {
      binaryType: "",
      addEventListener: events.addEventListener.bind(events) as Socket["addEventListener"],
      send: (data) => {
        this.onUpload(data);
        this.#enqueue(() => socket?.send(data));
      },
      close: () => {
        isClosed = true;
        this.#enqueue(() => socket?.close());
      },
    };
  }

  #enqueue(deliver: () => void): void {
    const item = { isDue: false, deliver };
    this.#queue.push(item);
    setTimeout(() => {
      item.isDue = true;
      this.#deliverDue();
    }, this.delayMs);
  }

  #deliverDue(): void {
    while (!this.#isCut && this.#queue[0]?.isDue) this.#queue.shift()?.deliver();
  }
}
