import {
  type Call,
  type CallState,
  type Frame,
  type KeyIndex,
  LeaveReason,
  type Member,
  parseFrameHeader,
} from "@rollcall/client";
import { formatCount, getElement, setBadge, setText, setVisible } from "../dom.js";
import type { PageContext } from "./context.js";
import { showMemberDialog } from "./member-dialog.js";
import { showNotice } from "./notice.js";
import { FrameReceiver, type Reception } from "./receiver.js";
import { getDisplayName, type MemberStatus, RosterView } from "./roster-view.js";
import { describeCall } from "./status.js";

/** A sender with no frame for this long is shown as silent. */
const silenceTimeoutMs = 5_000;

/** The phases in which the roster is not current. */
const rosterLabels: Partial<Record<CallState["phase"], string>> = {
  reconnecting: "when last connected",
  leaving: "when you left",
  ended: "when you left",
};

/** Shows one call, from its join until the user joins again. */
export class CallView {
  readonly #receiver: FrameReceiver;
  readonly #roster: RosterView;
  #hasRosterChanged = true;
  #sentKeyIndex: KeyIndex | undefined;

  constructor(
    readonly call: Call,
    private readonly name: string,
    private readonly context: PageContext,
  ) {
    this.#roster = new RosterView((member) => showMemberDialog(context, call, member));
    this.#receiver = new FrameReceiver(call, (sender, text) =>
      context.messages.add({
        name: sender ? getDisplayName(sender) : "Unknown sender",
        userId: sender?.userId ?? "no longer in the call",
        text: text ?? "A message arrived, but it did not decrypt.",
        isError: text === undefined,
      }),
    );
    call.on("roster", (changes) => {
      this.#hasRosterChanged = true;
      context.departedUsers.applyChanges(changes);
    });
    call.on("state", ({ phase }) => {
      // A dialog would cover the notice that says why.
      if (isOver({ phase })) for (const dialog of document.querySelectorAll("dialog")) dialog.close();
      this.render();
    });
  }

  handleFrame(frame: Frame): void {
    this.#receiver.handleFrame(frame);
  }

  /** Sends `text` as one frame, and returns whether it was sent. Empty text stands in for silence. */
  async sendFrame(text: string): Promise<boolean> {
    const { client, media, messages, isMutedByUser } = this.context;
    if (isMutedByUser) return false;
    const author = { name: this.name || "You", userId: client.getUserId() };
    const frame = await this.call.encrypt(new TextEncoder().encode(text)).catch(() => undefined);
    if (!frame || media.state !== "open") {
      const cause = frame ? "the media server does not answer" : "your server has not confirmed who is in the call";
      if (text) messages.add({ ...author, text: `Not sent: ${cause}.`, isError: true });
      return false;
    }
    const delivery = media.send(frame);
    this.#sentKeyIndex = parseFrameHeader(frame.data).keyIndex;
    if (text) messages.add({ ...author, text, isError: false, delivery });
    return true;
  }

  render(): void {
    const { client, room, media, messages, isMutedByUser } = this.context;
    const state = this.call.getState();
    const hasEnded = isOver(state);
    // When the call ends for everyone, its last roster describes nobody.
    const hasRoster = state.reason !== LeaveReason.CALL_ENDED && (!hasEnded || this.#receiver.members.size > 0);
    this.#receiver.expireFrames();

    const status = describeCall(state, media.state, isMutedByUser);
    setBadge(getElement("call-status", HTMLElement), status);
    showNotice(status.severity, status.notice);
    setText("lockout", hasEnded && hasRoster ? this.#describeLockout() : "");
    if (client.getUserId()) setText("room-summary", client.getUserId());

    setVisible("call", hasRoster || !messages.isEmpty);
    setVisible("members", hasRoster);
    setVisible("controls", !hasEnded);
    setVisible("show-moderation", room.isModerator());
    setText("mute", isMutedByUser ? "Unmute" : "Mute");
    const input = getElement("message", HTMLInputElement);
    input.disabled = hasEnded;
    input.placeholder = isMutedByUser ? "Unmute to send messages" : "Type a message";
    getElement("send", HTMLButtonElement).disabled = hasEnded || isMutedByUser;
    messages.render();
    this.#renderRoster(state.phase);
  }

  async renderSafetyCode(): Promise<void> {
    setText("safety-code", (await this.call.getSafetyCode()) || "Not in the call");
  }

  #renderRoster(phase: CallState["phase"]): void {
    const { members, receptions } = this.#receiver;
    if (this.#hasRosterChanged) {
      this.#hasRosterChanged = false;
      this.#roster.setMembers(members.values());
      if (getElement("safety-dialog", HTMLDialogElement).open) void this.renderSafetyCode();
    }
    this.#roster.render((member) => ({
      ...this.#describeMember(member),
      isPinned: this.context.pins.isPinned(member),
    }));
    let decryptedCount = 0;
    for (const reception of receptions.values()) if (reception.isDecrypted && isRecent(reception)) decryptedCount++;
    const total = `${members.size.toLocaleString("en")} ${rosterLabels[phase] ?? "in the call"}`;
    setText("roster-summary", `${total} · you decrypt ${decryptedCount.toLocaleString("en")}`);
  }

  #describeMember(member: Member): MemberStatus {
    if (member.id === this.call.getMembershipId())
      return { severity: "neutral", label: "You", keyIndex: this.#sentKeyIndex };
    if (member.isRejected) return { severity: "error", label: "Identity mismatch" };
    if (!member.isSender) return { severity: "neutral", label: "Listener" };
    const reception = this.#receiver.receptions.get(member.id);
    if (!reception) return { severity: "neutral", label: "No frames yet" };
    const { keyIndex, isDecrypted } = reception;
    if (!isRecent(reception)) return { severity: "neutral", label: "Silent", keyIndex };
    if (!isDecrypted) return { severity: "error", label: "Cannot decrypt", keyIndex };
    return { severity: "success", label: "Decrypts", keyIndex };
  }

  #describeLockout(): string {
    const receptions = [...this.#receiver.receptions.values()].filter(isRecent);
    if (receptions.length === 0) return "";
    const failureCount = receptions.filter((reception) => !reception.isDecrypted).length;
    if (failureCount === 0) return "Frames still arrive. Within 15 s this page can no longer decrypt them.";
    const result = `${failureCount.toLocaleString("en")} of ${formatCount(receptions.length, "sender")}`;
    return `Frames still arrive, and this page tries its old keys: ${result} no longer decrypt.`;
  }
}

/** A hang-up takes effect on this page at once, whenever the server confirms it. */
export function isOver({ phase }: Pick<CallState, "phase">): boolean {
  return phase === "leaving" || phase === "ended";
}

function isRecent({ receivedAtMs }: Reception): boolean {
  return performance.now() - receivedAtMs <= silenceTimeoutMs;
}
