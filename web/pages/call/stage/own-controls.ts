// What this page's user sends: the mute, the microphone, the camera and the hand.

import { type Call, parseFrameHeader, type KeyIndex, type Stage } from "@rollcall/client";
import { convertToError } from "../../../src/errors.js";
import { getElement, setText, setVisible, sleep } from "../../dom.js";
import type { PageContext } from "../context.js";
import type { Source } from "../media/audio-video.js";
import type { CallMedia } from "../media/call-media.js";
import { isOver } from "../status.js";
import { NoticeError } from "../ui/notice.js";

const unmuteTimeoutMs = 5_000;
const sources: Source[] = ["microphone", "camera"];

export class OwnControls {
  /** The key of this page's last frame. */
  sentKeyIndex: KeyIndex | undefined;
  /** Resolves once the last unmute has taken effect or failed. */
  #unmuting: Promise<void> | undefined;
  #role: Stage["role"] = "speaker";

  constructor(
    private readonly call: Call,
    private readonly media: CallMedia,
    private readonly context: PageContext,
  ) {
    if (context.isMutedByUser) call.stopSpeaking();
    call.on("stage", (stage) => this.#followStage(stage));
  }

  setMuted(isMuted: boolean): void {
    const { context, call } = this;
    context.isMutedByUser = isMuted;
    if (isMuted) {
      call.stopSpeaking();
      for (const source of sources) void this.media.audioVideo.setCapturing(source, false);
      return;
    }
    const unmuting = call.startSpeaking().catch((error: unknown) => {
      if (this.#unmuting !== unmuting || context.isMutedByUser || isOver(call.getState())) return;
      this.setMuted(true);
      context.messages.addOwn({ text: `Not unmuted: ${convertToError(error).message}.`, isError: true });
    });
    this.#unmuting = unmuting;
  }

  async toggleCapture(source: Source): Promise<void> {
    const { audioVideo } = this.media;
    const isEnabled = !audioVideo.isCapturing(source);
    if (isEnabled && this.context.isMutedByUser) this.setMuted(false);
    await audioVideo.setCapturing(source, isEnabled).catch((error: unknown) => {
      const deviceAdvice = `Allow this site to use the ${source}, and check that no other program has it.`;
      const advice = error instanceof DOMException ? deviceAdvice : "Try again.";
      throw new NoticeError({ text: `The ${source} did not start: ${convertToError(error).message}. ${advice}` });
    });
  }

  toggleHand(): Promise<unknown> {
    return this.call.getStage().handPosition > 0 ? this.call.lowerHand() : this.call.raiseHand();
  }

  /** Sends `text` to everyone as one frame, and returns whether it was sent. Empty text stands in for silence. */
  async sendFrame(text: string): Promise<boolean> {
    // A message that is typed at once waits for the unmute, but not through an outage.
    if (text && this.#unmuting) await Promise.race([this.#unmuting, sleep(unmuteTimeoutMs)]);
    const { media, messages, isMutedByUser } = this.context;
    if (isMutedByUser) return false;
    const frame = await this.call.encrypt(new TextEncoder().encode(text)).catch(() => undefined);
    if (!frame || media.state !== "open") {
      const cause = frame ? "the media server does not answer" : "your server has not confirmed who is in the call";
      if (text) messages.addOwn({ text: `Not sent: ${cause}.`, isError: true });
      return false;
    }
    const failure = "Not confirmed: the others may not have received this.";
    const delivery = media.send(frame).then((isConfirmed) => (isConfirmed ? "" : failure));
    this.sentKeyIndex = parseFrameHeader(frame.data).keyIndex;
    if (text) messages.addOwn({ text, delivery });
    return true;
  }

  render(): void {
    const [{ maySend, handPosition, role }, { audioVideo }] = [this.call.getStage(), this.media];
    const { room, isMutedByUser } = this.context;
    if (this.call.getState().phase === "joined") this.#reportLoweredHand();
    setVisible("mute", maySend);
    setText("mute", isMutedByUser ? "Unmute" : "Mute");
    for (const source of sources) {
      setVisible(source, maySend && audioVideo.sources.includes(source));
      getElement(source, HTMLElement).ariaPressed = String(audioVideo.isCapturing(source));
    }
    const needsFloor = room.hasStage ? !maySend && role !== "silenced" : room.hasSettings && !room.isModerator();
    setVisible("hand", handPosition > 0 || needsFloor);
    setText("hand", handPosition > 0 ? "Lower hand" : "Raise hand");
    getElement("hand", HTMLElement).classList.toggle("primary", !maySend && handPosition === 0);
  }

  /** A hand belongs to its membership, so a reload or a rejoin lowers it. */
  #reportLoweredHand(): void {
    const [{ context }, membershipId] = [this, this.call.getMembershipId()];
    if (context.handMembershipId && context.handMembershipId !== membershipId)
      context.messages.addNote(
        "Your hand was lowered when this page joined again. Raise it again if you wish to speak.",
      );
    context.handMembershipId = this.call.getStage().handPosition > 0 ? membershipId : undefined;
  }

  /** The floor unmutes the page. Only the user starts the microphone or the camera. */
  #followStage({ role, maySend }: Stage): void {
    if (role === this.#role || isOver(this.call.getState())) return;
    this.#role = role;
    if (role === "floor") this.setMuted(false);
    else if (!maySend) this.setMuted(true);
    // A failure only means that the first words wait for their key.
    if (role === "next") this.call.prepareToSpeak().catch(() => undefined);
  }
}
