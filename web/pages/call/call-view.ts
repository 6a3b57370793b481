import { type Call, type Client, type Frame, type KeyIndex, type Member, parseFrameHeader } from "@rollcall/client";
import { formatCount, formatError, getElement, setBadge, setText, setVisible } from "../dom.js";
import type { Dialogs } from "./dialogs.js";
import type { MediaConnection } from "./media.js";
import type { MessageLog } from "./messages.js";
import { FrameReceiver } from "./receiver.js";
import { getDisplayName, type MemberStatus, RosterView } from "./roster-view.js";
import { describeCall } from "./status.js";

/** A sender with no frame for this long is shown as silent. */
const silenceTimeoutMs = 5_000;

/** The parts of the page that outlive a call. */
export interface PageContext {
  readonly client: Client;
  readonly media: MediaConnection;
  readonly dialogs: Dialogs;
  readonly messages: MessageLog;
}

/** Shows one call, from its join until the user joins again. */
export class CallView {
  isMutedByUser = false;
  readonly #receiver: FrameReceiver;
  readonly #roster: RosterView;
  #hasRosterChanged = true;
  #sentKeyIndex: KeyIndex | undefined;

  constructor(
    readonly call: Call,
    private readonly name: string,
    private readonly context: PageContext,
  ) {
    this.#roster = new RosterView((member) => context.dialogs.showMember(call, member));
    this.#receiver = new FrameReceiver(call, (sender, text) =>
      context.messages.add({
        name: getDisplayName(sender),
        userId: sender.userId,
        text: text ?? "A message arrived, but it did not decrypt.",
        isError: text === undefined,
      }),
    );
    call.on("roster", () => (this.#hasRosterChanged = true));
    call.on("state", () => this.render());
  }

  handleFrame(frame: Frame): void {
    this.#receiver.handleFrame(frame);
  }

  /** Sends `text` as one frame, and returns whether it was sent. Empty text stands in for silence. */
  async sendFrame(text: string): Promise<boolean> {
    if (this.isMutedByUser) return false;
    const author = { name: this.name || "You", userId: this.context.client.getUserId() };
    try {
      const frame = await this.call.encrypt(new TextEncoder().encode(text));
      this.context.media.send(frame);
      this.#sentKeyIndex = parseFrameHeader(frame.data).keyIndex;
      if (text) this.context.messages.add({ ...author, text, isError: false });
      return true;
    } catch (error) {
      if (text) this.context.messages.add({ ...author, text: `Not sent: ${formatError(error)}.`, isError: true });
      return false;
    }
  }

  render(): void {
    const { client, media, dialogs, messages } = this.context;
    const state = this.call.getState();
    const hasEnded = state.phase === "ended";
    this.#receiver.expireFrames();

    const status = describeCall(state, this.isMutedByUser);
    const notice = status.notice + (hasEnded ? this.#describeLockout() : "");
    setBadge(getElement("call-status", HTMLElement), status);
    getElement("notice", HTMLElement).className = `notice ${status.severity}`;
    setText("notice", notice);
    setVisible("notice", notice !== "");
    if (client.getUserId()) setText("room-summary", client.getUserId());

    setVisible("controls", !hasEnded);
    setVisible("rejoin", hasEnded);
    setVisible("show-moderation", dialogs.isModerator);
    setText("mute", this.isMutedByUser ? "Unmute" : "Mute");
    setText("media-status", media.isOpen ? "" : "Connecting to the media forwarder");
    getElement("send", HTMLButtonElement).disabled = hasEnded || this.isMutedByUser;
    getElement("message", HTMLInputElement).disabled = hasEnded;
    messages.render();
    this.#renderRoster(hasEnded);
  }

  async renderSafetyCode(): Promise<void> {
    setText("safety-code", (await this.call.getSafetyCode()) || "Not in the call");
  }

  #renderRoster(hasEnded: boolean): void {
    const { members, receptions } = this.#receiver;
    if (this.#hasRosterChanged) {
      this.#hasRosterChanged = false;
      this.#roster.setMembers(members.values());
      if (getElement("safety-dialog", HTMLDialogElement).open) void this.renderSafetyCode();
    }
    this.#roster.render((member) => this.#describeMember(member));
    let decryptedCount = 0;
    for (const reception of receptions.values()) if (reception.isDecrypted) decryptedCount++;
    const total = `${members.size.toLocaleString("en")} ${hasEnded ? "when you left" : "in the call"}`;
    setText("roster-summary", `${total} · you decrypt ${decryptedCount.toLocaleString("en")}`);
  }

  #describeMember(member: Member): MemberStatus {
    if (member.id === this.call.getMembershipId())
      return { severity: "neutral", label: "You", keyIndex: this.#sentKeyIndex };
    if (member.isRejected) return { severity: "error", label: "Identity mismatch" };
    if (!member.isSender) return { severity: "neutral", label: "Listener" };
    const reception = this.#receiver.receptions.get(member.id);
    if (!reception) return { severity: "neutral", label: "No frames yet" };
    const { keyIndex, isDecrypted, receivedAtMs } = reception;
    if (!isDecrypted) return { severity: "error", label: "Cannot decrypt", keyIndex };
    if (performance.now() - receivedAtMs > silenceTimeoutMs) return { severity: "neutral", label: "Silent", keyIndex };
    return { severity: "success", label: "Decrypts", keyIndex };
  }

  #describeLockout(): string {
    const { receptions } = this.#receiver;
    if (receptions.size === 0) return "";
    const failureCount = [...receptions.values()].filter((reception) => !reception.isDecrypted).length;
    const result = `the latest frames of ${failureCount.toLocaleString("en")} of ${formatCount(receptions.size, "sender")}`;
    return ` Frames still arrive, and this page tries every key that it had: ${result} no longer decrypt.`;
  }
}
