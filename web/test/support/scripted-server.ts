// A server that a test scripts, in virtual time.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { second } from "../../src/clock.js";
import {
  ClientFrameSchema,
  type ClientMessage,
  ServerFrameSchema,
  type ServerMessageSchema,
} from "../../src/generated/rollcall/v1/device_pb.js";
import { Client, type ClientOptions, type Clock, type Socket } from "../../src/index.js";
import { waitUntil } from "./wait.js";

export const options = { serverUrl: "https://a.example", token: "token", deviceId: "device", userId: "@user:a" };
export const welcome = { userId: options.userId, hasStage: true };

/** A task queue of the SDK yields through a MessagePort, whose message can arrive after a timer. */
async function waitUntilIdle(): Promise<void> {
  do await sleep(0);
  while (process.getActiveResourcesInfo().includes("MessagePort"));
}

export class VirtualClock implements Clock {
  now = 3_600 * second;
  readonly timers = new Set<{ dueAt: number; callback: () => void }>();
  getTime = () => this.now;
  getActiveTime = () => this.now;

  constructor(private readonly waitForSdk = waitUntilIdle) {}

  startTimer(delay: number, callback: () => void): () => void {
    const timer = { dueAt: this.now + Math.max(Math.ceil(delay), 0), callback };
    this.timers.add(timer);
    return () => this.timers.delete(timer);
  }

  async advance(duration: number): Promise<void> {
    const end = this.now + duration;
    for (;;) {
      await this.waitForSdk();
      const [timer] = [...this.timers].sort((left, right) => left.dueAt - right.dueAt);
      if (!timer || timer.dueAt > end) break;
      this.timers.delete(timer);
      this.now = timer.dueAt;
      timer.callback();
    }
    this.now = end;
  }
}

export class ScriptedSocket extends EventTarget {
  url = "";
  binaryType = "";
  isClosed = false;
  readonly messages: ClientMessage[] = [];
  frameCount = 0;

  send(data: Uint8Array): void {
    this.frameCount++;
    this.messages.push(...fromBinary(ClientFrameSchema, data).messages);
  }

  close(): void {
    this.isClosed = true;
  }

  listMessages(type: ClientMessage["body"]["case"]): ClientMessage[] {
    return this.messages.filter(({ body }) => body.case === type);
  }

  deliverBytes(bytes: Uint8Array): void {
    this.dispatchEvent(new MessageEvent("message", { data: bytes.slice().buffer }));
  }

  deliver(body: NonNullable<MessageInitShape<typeof ServerMessageSchema>["body"]>): void {
    this.deliverFrame({ messages: [{ body }] });
  }

  deliverFrame(frame: MessageInitShape<typeof ServerFrameSchema>): void {
    this.deliverBytes(toBinary(ServerFrameSchema, create(ServerFrameSchema, frame)));
  }

  /** Completes the handshake, and returns the Join. */
  async open() {
    this.dispatchEvent(new Event("open"));
    const { requestId, body } = await waitUntil("a Join", 5_000, () => this.listMessages("join")[0]);
    assert.equal(body.case, "join");
    this.deliver({ case: "welcome", value: welcome });
    return { ...body.value, requestId };
  }
}

export function createSocketClass(sockets: ScriptedSocket[] = []) {
  const WebSocket = class extends ScriptedSocket {
    constructor(url: string) {
      super();
      this.url = url;
      sockets.push(this);
    }
  } as unknown as new () => Socket;
  return { sockets, WebSocket };
}

/** `sockets` gets the call's sockets. It must be that of `changes.WebSocket`, if that is set. */
export async function joinCall(changes: Partial<ClientOptions> = {}, sockets: ScriptedSocket[] = []) {
  const clock = new VirtualClock();
  const { WebSocket } = createSocketClass(sockets);
  const call = new Client({ ...options, clock, WebSocket, ...changes }).startJoin("!room:a");
  const socket = await waitUntil("a dial", 5_000, () => sockets[0]);
  const { requestId, publicKey } = await socket.open();
  const member = { handle: 1, userId: options.userId, deviceId: options.deviceId, publicKey };
  socket.deliver({ case: "snapshot", value: { members: [member] } });
  socket.deliver({ case: "reply", value: { requestId, result: { case: "receipt", value: {} } } });
  await call.waitJoined();
  return { call, clock, sockets, socket, publicKey };
}
