import type { Bytes, Call, Frame, MembershipId } from "@rollcall/client";
import { getTrack } from "../../../src/keyring/media-key.js";
import { decodeHeader } from "../../../src/sframe.js";
import type { AudioVideo, Playback, Source } from "./audio-video.js";
import type { MediaConnection } from "./forwarder.js";
import { captureMicrophone, loadCaptureWorklet } from "./microphone.js";
import { sampleRate, voiceTrack } from "./voice-format.js";
import { VoicePlayer } from "./voice-player.js";

const idleTimeoutMs = 3_000;
const maxPlayerCount = 32;
const isSupported = typeof AudioDecoder !== "undefined" && typeof AudioEncoder !== "undefined";

export function isVoiceFrame({ data }: Frame): boolean {
  try {
    return getTrack(decodeHeader(data).counter) === voiceTrack;
  } catch {
    return false;
  }
}

/** Speech through the forwarder, for a room without an SFU. */
export class ForwarderVoice implements AudioVideo {
  readonly sources: Source[] = isSupported ? ["microphone"] : [];
  failure = "";
  /** Suspended until the first sound, because it keeps an audio thread busy. */
  readonly #context = new AudioContext({ sampleRate });
  #workletLoad: Promise<void>;
  readonly #players = new Map<MembershipId, VoicePlayer>();
  #capture: AbortController | undefined;
  #isClosed = false;

  constructor(
    private readonly call: Call,
    private readonly connection: MediaConnection,
  ) {
    this.#context.suspend().catch(console.warn);
    // The node that has served the page may be lost before its user speaks.
    this.#workletLoad = isSupported ? loadCaptureWorklet(this.#context) : Promise.resolve();
    this.#workletLoad.catch(() => undefined);
  }

  get isPlaybackBlocked(): boolean {
    return (this.#players.size > 0 || this.isCapturing("microphone")) && this.#context.state !== "running";
  }

  resumePlayback(): void {
    this.#context.resume().catch(console.warn);
  }

  handleFrame(frame: Frame): void {
    // Like any late or lost packet, one that does not decrypt is a gap in the sound.
    this.call.decryptOrHold(frame).then(
      (packet) => this.#playPacket(frame.sender, packet),
      () => undefined,
    );
  }

  isCapturing(source: Source): boolean {
    return source === "microphone" && this.#capture?.signal.aborted === false;
  }

  async setCapturing(source: Source, isEnabled: boolean): Promise<void> {
    if (source !== "microphone") return;
    this.#capture?.abort();
    if (!isEnabled || this.#isClosed) return;
    const capture = (this.#capture = new AbortController());
    this.resumePlayback();
    try {
      await (this.#workletLoad = this.#workletLoad.catch(() => loadCaptureWorklet(this.#context)));
      if (capture.signal.aborted) return;
      await captureMicrophone(this.#context, capture, (packet) => void this.#sendPacket(packet));
    } catch (error) {
      capture.abort();
      throw error;
    }
  }

  listPlaybacks(): Map<MembershipId, Playback> {
    this.#removeIdlePlayers();
    return this.#players;
  }

  close(): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#capture?.abort();
    for (const player of this.#players.values()) player.close();
    this.#players.clear();
    this.#context.close().catch(console.warn);
  }

  async #sendPacket(packet: Bytes): Promise<void> {
    const frame = await this.call.encrypt(packet, voiceTrack).catch(() => undefined);
    if (frame && this.connection.state === "open") await this.connection.send(frame);
  }

  #playPacket(sender: MembershipId, packet: Bytes): void {
    if (this.#isClosed) return;
    if (!isSupported) {
      this.failure = "Somebody is speaking, but this browser cannot play Opus. Use a current Chrome, Edge or Safari.";
      return;
    }
    this.#removeIdlePlayers();
    if (!this.#players.has(sender) && this.#players.size < maxPlayerCount) {
      this.resumePlayback();
      this.#players.set(sender, new VoicePlayer(this.#context));
    }
    this.#players.get(sender)?.addPacket(packet);
  }

  #removeIdlePlayers(): void {
    for (const [sender, player] of this.#players) {
      if (!player.isClosed && performance.now() - player.receivedAtMs < idleTimeoutMs) continue;
      player.close();
      this.#players.delete(sender);
    }
  }
}
