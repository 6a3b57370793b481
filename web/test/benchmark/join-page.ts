// The page of join.ts. Without `lobbyMs` it uses only what the first release of the SDK has, so it can measure any version.

import { fromBinary } from "@bufbuild/protobuf";
import { Client, type Frame, FrameError } from "@rollcall/client";
import { decodeHex } from "../../src/bytes.js";
import { ServerFrameSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { decodeKeyRecords } from "../../src/keyring/key-records.js";

export interface JoinInput {
  readonly serverUrl: string;
  readonly token: string;
  readonly roomId: string;
  /** How long the device is in a lobby before it joins, or 0 for a cold join. */
  readonly lobbyMs?: number;
  /** One frame of each sender. The plaintext is its index. */
  readonly frames: readonly { readonly sender: string; readonly hex: string }[];
}

export interface JoinResult {
  /** From `startJoin` until a frame of every sender has decrypted. */
  readonly joinMs: number;
  readonly rosterMs: number;
  readonly lastKeyMs: number;
  /** The longest time from a key's arrival, or from the roster if that is later, to the frame that waited for it. */
  readonly waitingFrameMs: number;
}

const waitingSenderCount = 5;
const messages: { arrivedAtMs: number; data: ArrayBuffer }[] = [];

class RecordingSocket extends WebSocket {
  constructor(url: string, protocol: string) {
    super(url, protocol);
    this.addEventListener("message", ({ data }: MessageEvent<ArrayBuffer>) => {
      messages.push({ arrivedAtMs: performance.now(), data });
    });
  }
}

/** Returns when the first key of each user arrived. */
function readKeyArrivals(): Map<string, number> {
  const userIds = new Map<number, string>();
  const arrivals = new Map<string, number>();
  for (const { arrivedAtMs, data } of messages) {
    const frame = fromBinary(ServerFrameSchema, new Uint8Array(data));
    for (const { body } of frame.messages) {
      if (body.case !== "snapshot" && body.case !== "delta") continue;
      for (const { handle, userId } of body.value.members) userIds.set(handle, userId);
    }
    for (const { handle } of decodeKeyRecords(frame)) {
      const userId = userIds.get(handle) ?? "";
      if (!arrivals.has(userId)) arrivals.set(userId, arrivedAtMs);
    }
  }
  return arrivals;
}

async function measureJoin({ serverUrl, token, roomId, lobbyMs = 0, frames }: JoinInput): Promise<JoinResult> {
  const pending = new Map(frames.map(({ sender, hex }, index) => [sender, { sender, data: decodeHex(hex), index }]));
  const waitingIds = frames.slice(-waitingSenderCount).map(({ sender }) => sender);
  const decryptionTimes = new Map<string, number>();
  await new Promise((resolve) => setTimeout(resolve, 100));

  const client = new Client({ serverUrl, token, deviceId: "browser", WebSocket: RecordingSocket });
  if (lobbyMs > 0) {
    client.openLobby(roomId, { isSender: true });
    await new Promise((resolve) => setTimeout(resolve, lobbyMs));
  }

  const startMs = performance.mark("join-start").startTime;
  const call = client.startJoin(roomId, { isSender: true });
  let rosterAtMs = 0;
  await new Promise<void>((resolve, reject) => {
    const decryptFrame = async (frame: Frame & { index: number }) => {
      const text = new TextDecoder().decode(await call.decrypt(frame));
      if (text !== String(frame.index)) throw new Error(`the plaintext is ${text}, expected ${frame.index}`);
      if (decryptionTimes.set(frame.sender, performance.now()).size === frames.length) resolve();
    };
    const trySender = (sender: string) => {
      const frame = pending.get(sender);
      if (!frame) return;
      decryptFrame(frame).catch((error: unknown) => {
        // A waiting frame is tried both before and after its key.
        if (error instanceof FrameError && ["missing-key", "replay"].includes(error.code)) return;
        reject(new Error(`sender ${frame.index}: ${String(error)}`));
      });
    };
    call.on("receiverKey", trySender);
    call.on("roster", () => {
      if (rosterAtMs === 0) waitingIds.forEach(trySender);
      rosterAtMs ||= performance.now();
    });
    setTimeout(() => reject(new Error(`${decryptionTimes.size} of ${frames.length} senders decrypted`)), 30_000);
  });
  const joinMs = performance.mark("join-end").startTime - startMs;
  await new Promise((resolve) => setTimeout(resolve, 100));

  const arrivals = readKeyArrivals();
  const getArrival = (id: string) => arrivals.get(call.getMember(id)?.userId ?? "") ?? NaN;
  const delays = waitingIds.map((id) => (decryptionTimes.get(id) ?? NaN) - Math.max(getArrival(id), rosterAtMs));
  return {
    joinMs,
    rosterMs: rosterAtMs - startMs,
    lastKeyMs: Math.max(...frames.map(({ sender }) => getArrival(sender))) - startMs,
    waitingFrameMs: Math.max(...delays),
  };
}

declare global {
  interface Window {
    measureJoin: typeof measureJoin;
  }
}
window.measureJoin = measureJoin;
