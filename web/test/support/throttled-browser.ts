// A Transport in a model of Chromium, whose server loses its power, in virtual time.

import { second } from "../../src/clock.js";
import type { SocketConstructor } from "../../src/connection.js";
import { ServerUrls } from "../../src/server-urls.js";
import { Transport } from "../../src/transport.js";
import { options, ScriptedSocket, VirtualClock } from "./scripted-server.js";

/** P6: the grace period of 9 s, less the 5 s in which the device may not reach the server. */
export const maxReconnectionDelay = 4 * second;

/** All times count from the power loss. */
export interface Outage {
  /** SYNs are dropped until `refusedAt`, and refused from then until `reachableAt`. */
  readonly refusedAt: number;
  readonly reachableAt: number;
  /** Probes wait for pooled connections until then. */
  readonly probesHangUntil: number;
  readonly handshakeDuration?: number;
  /** That of the connection that the outage ends. */
  readonly firstHandshakeDuration?: number;
  /** Returns Chromium's random delay, of 1 to 5 s, for the WebSocket with `index`. */
  readonly getDelay: (index: number, createdAt: number) => number;
}

/** Returns the time from `reachableAt` until a WebSocket opens, and how many were created during the outage. */
export async function simulateOutage(outage: Outage): Promise<{ delay: number; socketCount: number }> {
  const { refusedAt, reachableAt, probesHangUntil, handshakeDuration = 0, getDelay } = outage;
  const clock = new VirtualClock();
  const sockets: ScriptedSocket[] = [];
  let lostAt = Infinity;
  let openedAt = Infinity;
  const getElapsedTime = () => clock.now - lostAt;
  /** The WebSockets whose delay has ended. Only the first connects. */
  let queue: ScriptedSocket[] = [];

  function sendSyn(socket: ScriptedSocket, retransmissionTimeout = second): void {
    if (socket.isClosed) return;
    if (getElapsedTime() < refusedAt) {
      clock.startTimer(retransmissionTimeout, () => sendSyn(socket, 2 * retransmissionTimeout));
    } else if (getElapsedTime() < reachableAt) {
      socket.dispatchEvent(new Event("error"));
    } else {
      clock.startTimer(handshakeDuration, () => {
        if (socket.isClosed) return;
        openedAt = Math.min(openedAt, getElapsedTime());
        socket.dispatchEvent(new Event("open"));
      });
    }
  }

  class ThrottledSocket extends ScriptedSocket {
    constructor() {
      super();
      // The call is old, so its first WebSocket no longer counts as a success.
      const failureCount = sockets.push(this) - 2;
      if (failureCount < 0) return;
      clock.startTimer(getDelay(failureCount, getElapsedTime()) * 2 ** Math.min(failureCount - 16, 0), () => {
        if (!this.isClosed && queue.push(this) === 1) sendSyn(this);
      });
    }

    override close(): void {
      super.close();
      const [first, next] = queue;
      queue = queue.filter((socket) => socket !== this);
      if (first === this && next) clock.startTimer(0, () => sendSyn(next));
    }
  }

  async function probeServer(): Promise<void> {
    const remaining = probesHangUntil - getElapsedTime();
    if (remaining > 0) await new Promise<void>((resolve) => clock.startTimer(remaining, resolve));
    if (getElapsedTime() < reachableAt) throw new Error("refused");
  }

  const ignore = () => undefined;
  const serverUrls = new ServerUrls(options.serverUrl);
  const socketConstructor = ThrottledSocket as unknown as SocketConstructor;
  new Transport(
    { ...options, serverUrls, clock, socketConstructor, probeServer },
    { needsRoster: false, handleConnection: ignore, handleFrame: ignore, handleStatus: ignore, handleSignOut: ignore },
  );
  await clock.advance(outage.firstHandshakeDuration ?? 0);
  sockets[0]?.dispatchEvent(new Event("open"));
  for (let age = 0; age < 240 * second; age += 2 * second) {
    await clock.advance(2 * second);
    sockets[0]?.deliver({ case: "welcome", value: {} });
  }
  lostAt = clock.now;
  await clock.advance(reachableAt);
  const socketCount = sockets.length - 1;
  await clock.advance(15 * second);
  return { delay: openedAt - reachableAt, socketCount };
}
