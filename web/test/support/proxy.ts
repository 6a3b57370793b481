import { once } from "node:events";
import { createServer, type IncomingMessage, request, type Server } from "node:http";
import { type AddressInfo, connect } from "node:net";
import type { Duplex } from "node:stream";
import { buffer } from "node:stream/consumers";

/** A reverse proxy for a plain HTTP server on loopback. It strips a path prefix, and refuses every other path. */
export class ReverseProxy {
  /** While true, it keeps its WebSockets open and forwards nothing on them. */
  isHung = false;
  /** If set, each HTTP response waits for the returned promise. `path` lacks the prefix. */
  delayResponse: ((path: string) => Promise<void>) | undefined;
  /** If set, each HTTP request waits for the returned promise, even if its client has gone. `path` lacks the prefix. */
  delayRequest: ((path: string) => Promise<void> | undefined) | undefined;
  /** Has the path and the status of each answered HTTP request. */
  readonly statuses = new Map<string, number | undefined>();
  readonly refusedPaths: string[] = [];
  readonly #server: Server;
  readonly #sockets = new Set<Duplex>();
  #hungSockets = new Set<Duplex>();

  private constructor(
    private readonly target: URL,
    private readonly prefix: string,
  ) {
    this.#server = createServer((incoming, response) => {
      const path = this.#stripPrefix(incoming);
      if (path === undefined) return void response.writeHead(404).end();
      const { method, headers } = incoming;
      const handleAnswer = (answer: IncomingMessage) => {
        this.statuses.set(path, answer.statusCode);
        const forwardResponse = () => answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers));
        if (this.delayResponse) void this.delayResponse(path).then(forwardResponse);
        else forwardResponse();
      };
      const sendRequest = () =>
        request({ host: target.hostname, port: target.port, path, method, headers }, handleAnswer).on("error", () =>
          response.destroy(),
        );
      const delay = this.delayRequest?.(path);
      if (delay) void Promise.all([buffer(incoming), delay]).then(([body]) => sendRequest().end(body));
      else incoming.pipe(sendRequest());
    });
    this.#server.on("connection", (socket) => this.#sockets.add(socket));
    this.#server.on("upgrade", (incoming: IncomingMessage, socket: Duplex) => this.#forwardWebSocket(incoming, socket));
  }

  static async start(targetUrl: string, prefix = ""): Promise<ReverseProxy> {
    const proxy = new ReverseProxy(new URL(targetUrl), prefix);
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    return proxy;
  }

  /** Returns the URL at which the proxy serves `targetUrl`. */
  mapUrl(targetUrl: string): string {
    const url = new URL(targetUrl);
    url.port = String((this.#server.address() as AddressInfo).port);
    url.pathname = this.prefix + url.pathname;
    return url.href;
  }

  /** Forwards nothing more on the open WebSockets, as after a change of their client's address. New ones work. */
  hangOpenWebSockets(): void {
    this.#hungSockets = new Set(this.#sockets);
  }

  stop(): void {
    this.#server.close();
    for (const socket of this.#sockets) socket.destroy();
  }

  #stripPrefix({ url = "" }: IncomingMessage): string | undefined {
    if (url.startsWith(`${this.prefix}/`)) return url.slice(this.prefix.length);
    this.refusedPaths.push(url);
    return undefined;
  }

  #forwardWebSocket(incoming: IncomingMessage, socket: Duplex): void {
    const path = this.#stripPrefix(incoming);
    if (path === undefined) return void socket.destroy();
    const upstream = connect(Number(this.target.port), this.target.hostname);
    const headers = Object.entries(incoming.headers).map(([name, value]) => `${name}: ${String(value)}\r\n`);
    upstream.write(`GET ${path} HTTP/1.1\r\n${headers.join("")}\r\n`);
    for (const [source, destination] of [
      [socket, upstream],
      [upstream, socket],
    ] as const) {
      source.on("data", (chunk: Buffer) => this.isHung || this.#hungSockets.has(socket) || destination.write(chunk));
      source.on("error", () => destination.destroy()).on("close", () => destination.destroy());
    }
  }
}
