// Plays the server and the application of a call's transcript, in virtual time.

import assert from "node:assert/strict";
import { create, fromBinary, type MessageInitShape } from "@bufbuild/protobuf";
import { encodeHex } from "../../src/bytes.js";
import { millisecond } from "../../src/clock.js";
import { ErrorCode } from "../../src/generated/rollcall/v1/common_pb.js";
import {
  ClientFrameSchema,
  type ClientMessage,
  HandChange,
  type Join,
  JoinSchema,
  type ReplySchema,
  type ServerMessageSchema,
  type Update,
} from "../../src/generated/rollcall/v1/device_pb.js";
import { LeaveReason, StageRole } from "../../src/generated/rollcall/v1/event_pb.js";
import { type Call, Client, type Socket } from "../../src/index.js";
import { decodeStageRole, mayDistributeKeys } from "../../src/stage.js";
import { other } from "../support/scripted-listener.js";
import { options, ScriptedSocket, VirtualClock, welcome } from "../support/scripted-server.js";
import { type Player, waitUntilIdle } from "./player.js";

type ServerBody = NonNullable<MessageInitShape<typeof ServerMessageSchema>["body"]>;

/** Keeps a redial, whose delay is random, from completing before the next wait. */
const redialDuration = 20 * millisecond;

export function parseError([code = "", retryAfterMs = "0"]: readonly string[]) {
  return { code: ErrorCode[code as keyof typeof ErrorCode], retryAfterMs: Number(retryAfterMs) };
}

class CallServer {
  readonly sent: string[] = [];
  /** "accept", "fail", or the code with which the server answers a Hello. */
  #dialAnswer = "accept";
  /** The last welcomed connection, unless that has hung or was closed. */
  #socket: ScriptedSocket | undefined;
  /** The unanswered request on `#socket`. `#join` and `#update` are the last ones of their kind. */
  #request: ClientMessage | undefined;
  #join: Join = create(JoinSchema);
  #update: Update | undefined;
  #role = StageRole.UNSPECIFIED;
  #entry: Pick<Update, "isSender" | "applicationData"> = this.#join;
  #isAttached = false;
  #receiptCount = 0;

  constructor(private readonly clock: VirtualClock) {}

  readonly openSocket = (): ScriptedSocket => {
    const socket = new ScriptedSocket();
    socket.send = (data) => {
      const { messages } = fromBinary(ClientFrameSchema, data);
      this.clock.startTimer(0, () => messages.forEach((message) => this.#handleMessage(socket, message)));
    };
    this.clock.startTimer(this.#join.roomId ? redialDuration : 0, () =>
      socket.dispatchEvent(new Event(this.#dialAnswer === "fail" ? "close" : "open")),
    );
    return socket;
  };

  runStep(name: string, words: string[]): void {
    const [first = "", second = ""] = words;
    switch (name) {
      case "apply":
        this.#applyRequest();
        break;
      case "answer":
      case "acknowledge":
        if (!this.#request) break;
        if (name === "answer") this.#applyRequest();
        this.#sendReply({ case: "receipt", value: { eventId: Uint8Array.of(++this.#receiptCount) } });
        break;
      case "refuse":
        this.#update = undefined;
        this.#sendReply({ case: "error", value: parseError(words) });
        break;
      case "role":
        this.#role =
          first === "speaker" ? StageRole.UNSPECIFIED : StageRole[first.toUpperCase() as keyof typeof StageRole];
        this.#sendEntry(true);
        break;
      case "queue":
        this.#sendMessage({ case: "stageState", value: { handPosition: Number(first), handCount: Number(second) } });
        break;
      case "end": {
        const reason = LeaveReason[first as keyof typeof LeaveReason];
        this.#isAttached = false;
        this.#sendMessage({ case: "membershipEnded", value: { publicKey: this.#join.publicKey, reason } });
        break;
      }
      case "disconnect":
        this.#closeWithError(words);
        break;
      case "hang":
        this.#socket = this.#request = undefined;
        break;
      case "dials":
        this.#dialAnswer = first;
        break;
      default:
        assert.fail(`unknown step "${name}"`);
    }
  }

  #handleMessage(socket: ScriptedSocket, message: ClientMessage): void {
    const { body } = message;
    if (body.case === "hello") {
      [this.#socket, this.#request, this.#isAttached] = [socket, undefined, false];
      if (this.#dialAnswer !== "accept") this.#closeWithError([this.#dialAnswer]);
      else this.sent.push("Hello");
      this.#sendMessage({ case: "welcome", value: welcome });
    }
    if (socket !== this.#socket) return;
    if (body.case === "keepAlive") this.#sendEntry(false);
    if (body.case === "leave") this.#recordRequest(message, "Leave");
    if (body.case === "join") {
      const { isSender: sender, isResume: resume, isRejoin: rejoin, applicationData } = (this.#join = body.value);
      this.#update = undefined;
      this.#recordRequest(message, "Join", { rejoin, resume, sender }, applicationData);
    }
    if (body.case === "update") {
      const { isSender: sender, hand, isRepetition, previousEventId, applicationData } = (this.#update = body.value);
      const hands = { lower: hand === HandChange.LOWER, raise: hand === HandChange.RAISE };
      const flags = { ...hands, [`repeats-after-${encodeHex(previousEventId)}`]: isRepetition, sender };
      this.#recordRequest(message, "Update", flags, applicationData);
    }
  }

  #recordRequest(message: ClientMessage, name: string, flags: Record<string, boolean> = {}, data?: Uint8Array): void {
    this.#request = message;
    this.sent.push(
      [name, ...Object.keys(flags).filter((flag) => flags[flag]), new TextDecoder().decode(data)].join(" ").trim(),
    );
  }

  #sendMessage(body?: ServerBody): void {
    const stamp = { sentAtUs: BigInt(this.clock.now), notBeforeUs: BigInt(this.clock.now) };
    this.#socket?.deliverFrame({ stamp, messages: body ? [{ body }] : [] });
  }

  #createRoster(members: "all" | "own" | "none") {
    const { userId, deviceId } = options;
    const { publicKey } = this.#join;
    const isSender = this.#entry.isSender && mayDistributeKeys(decodeStageRole(this.#role));
    const own = {
      handle: 1,
      userId,
      deviceId,
      publicKey,
      isSender,
      stageRole: this.#role,
      applicationData: this.#entry.applicationData,
    };
    return {
      members: { all: [own, other], own: [own], none: [] }[members],
      confirmations: [{ confirmedAtUs: BigInt(this.clock.now) }],
    };
  }

  #sendEntry(hasEntry: boolean): void {
    this.#sendMessage(
      this.#isAttached ? { case: "delta", value: this.#createRoster(hasEntry ? "own" : "none") } : undefined,
    );
  }

  #applyRequest(): void {
    if (this.#request?.body.case === "join") {
      [this.#entry, this.#isAttached] = [this.#join, true];
      this.#sendMessage({ case: "snapshot", value: this.#createRoster("all") });
    } else if (this.#update) {
      this.#entry = this.#update;
      this.#sendEntry(true);
    }
  }

  #sendReply(result: MessageInitShape<typeof ReplySchema>["result"]): void {
    const request = this.#request;
    this.#request = undefined;
    if (request) this.#sendMessage({ case: "reply", value: { requestId: request.requestId, result } });
  }

  #closeWithError(words: readonly string[]): void {
    const socket = this.#socket;
    if (words.length > 0) this.#sendMessage({ case: "error", value: parseError(words) });
    this.clock.startTimer(0, () => socket?.dispatchEvent(new Event("close")));
    this.#socket = this.#request = undefined;
  }
}

export class CallPlayer implements Player {
  readonly #clock = new VirtualClock(waitUntilIdle);
  readonly #server = new CallServer(this.#clock);
  #call: Call | undefined;
  #abortController = new AbortController();
  #callCount = 0;
  /** The unreported results of the application's calls, by their number. */
  #results: string[] = [];
  /** The last reported value of each state. */
  #states = ["", "silent", "stage speaker 0/0"];

  runStep(name: string, words: string[]): void {
    const entry = { isSender: words[0] === "sender", applicationData: new TextEncoder().encode(words[1]) };
    if (name === "join") {
      const { openSocket } = this.#server;
      const WebSocket = function () {
        return openSocket();
      } as unknown as new () => Socket;
      const client = new Client({ ...options, token: () => options.token, clock: this.#clock, WebSocket });
      this.#call = client.startJoin("!room:a", entry);
    }
    const [call, { signal }] = [this.#call, this.#abortController];
    const calls: Record<string, () => Promise<unknown> | undefined> = {
      join: () => call?.waitJoined(signal),
      start: () => call?.startSpeaking(signal),
      prepare: () => call?.prepareToSpeak(signal),
      update: () => call?.update(entry, signal),
      raise: () => call?.raiseHand(signal),
      lower: () => call?.lowerHand(signal),
      leave: () => call?.leave(),
    };
    const result = calls[name]?.();
    if (result) {
      const number = this.#callCount++;
      void result
        .then(
          () => "ok",
          () => "fails",
        )
        .then((outcome) => (this.#results[number] = `${name} ${outcome}`));
    } else if (name === "stop") call?.stopSpeaking();
    else if (name === "close") this.close();
    else if (name === "abort") {
      this.#abortController.abort();
      this.#abortController = new AbortController();
    } else this.#server.runStep(name, words);
  }

  advanceTime(durationMs: number): Promise<void> {
    return this.#clock.advance(durationMs * millisecond);
  }

  async takeEffects(): Promise<string[]> {
    const effects = [...this.#server.sent.splice(0), ...this.#results.splice(0).filter(Boolean)];
    if (!this.#call) return effects;
    const [{ phase }, { role, handPosition, handCount }] = [this.#call.getState(), this.#call.getStage()];
    const sending = await this.#call.encrypt(new Uint8Array()).then(
      () => "sends",
      () => "silent",
    );
    const previous = this.#states;
    this.#states = [phase, sending, `stage ${role} ${handPosition}/${handCount}`];
    return [...effects, ...this.#states.filter((state, index) => state !== previous[index])];
  }

  close(): void {
    this.#call?.close();
  }
}
