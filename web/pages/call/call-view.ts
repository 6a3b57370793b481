import {
  type Call,
  type CallState,
  type Frame,
  type KeyIndex,
  LeaveReason,
  type Member,
  parseFrameHeader,
  type RosterSize,
} from "@rollcall/client";
import { convertToError } from "../../src/errors.js";
import { formatCount, getElement, setBadge, setText, setVisible } from "../dom.js";
import type { PageContext } from "./context.js";
import { ListenerPages } from "./members/listeners.js";
import { showMemberDialog } from "./members/member-dialog.js";
import { showNotice } from "./ui/notice.js";
import { FrameReceiver, type Reception } from "./media/receiver.js";
import { getDisplayName, type MemberStatus, RosterView } from "./members/roster-view.js";
import { describeCall } from "./status.js";

/** A sender with no frame for this long is shown as silent. */
const silenceTimeoutMs = 5_000;

const unmuteTimeoutMs = 5_000;

/** The phases in which the roster is not current. */
const rosterLabels: Partial<Record<CallState["phase"], string>> = {
  reconnecting: "when last connected",
  leaving: "when you left",
  ended: "when you left",
};

/** Shows one call, from its join until the user joins again. */
export class CallView {
  readonly listenerPages: ListenerPages;
  readonly #receiver: FrameReceiver;
  readonly #roster: RosterView;
  #hasRosterChanged = true;
  #sentKeyIndex: KeyIndex | undefined;
  /** Resolves once the last unmute has taken effect or failed. */
  #unmuting: Promise<void> | undefined;
  /** The size of the roster while the call last had one. */
  #size: RosterSize = { memberCount: 0, isSummary: false };

  constructor(
    readonly call: Call,
    private readonly name: string,
    private readonly context: PageContext,
  ) {
    this.#roster = new RosterView((member) => showMemberDialog(context, call, member));
    this.listenerPages = new ListenerPages(call, () => (this.#hasRosterChanged = true));
    call.on("rosterSize", (size) => {
      this.#hasRosterChanged ||= size.isSummary !== this.#size.isSummary;
      if (size.memberCount > 0) this.#size = size;
    });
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

  toggleMute(): void {
    const { context } = this;
    context.isMutedByUser = !context.isMutedByUser;
    this.render(); // Enter submits nothing while the Send button is disabled.
    if (context.isMutedByUser) {
      this.call.stopSpeaking();
      return;
    }
    const unmuting = this.call.startSpeaking().catch((error: unknown) => {
      if (this.#unmuting !== unmuting || context.isMutedByUser || isOver(this.call.getState())) return;
      context.isMutedByUser = true;
      const author = { name: this.name || "You", userId: context.client.getUserId() };
      context.messages.add({ ...author, text: `Not unmuted: ${convertToError(error).message}.`, isError: true });
    });
    this.#unmuting = unmuting;
  }

  /** Sends `text` as one frame, and returns whether it was sent. Empty text stands in for silence. */
  async sendFrame(text: string): Promise<boolean> {
    // A message that is typed at once waits for the unmute, but not through an outage.
    if (text && this.#unmuting)
      await Promise.race([this.#unmuting, new Promise((resolve) => setTimeout(resolve, unmuteTimeoutMs))]);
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
    const disclosure = getElement("sender-code-disclosure", HTMLDetailsElement);
    if (this.#size.isSummary) disclosure.open = true;
    setText("sender-code", disclosure.open ? (await this.call.getSenderCode()) || "No senders" : "");
    setVisible("whole-roster-code", !this.#size.isSummary);
  }

  #renderRoster(phase: CallState["phase"]): void {
    const { members, receptions } = this.#receiver;
    const { isSummary, memberCount } = this.#size;
    const canQuery = isSummary && phase === "joined";
    if (canQuery) this.listenerPages.refresh(getElement("search", HTMLInputElement).value.trim());
    setVisible("show-listeners", canQuery && this.listenerPages.hasMore);
    if (this.#hasRosterChanged) {
      this.#hasRosterChanged = false;
      const listeners = isSummary ? this.listenerPages.members.filter(({ id }) => !members.has(id)) : [];
      this.#roster.setMembers([...members.values(), ...listeners]);
      if (getElement("safety-dialog", HTMLDialogElement).open) void this.renderSafetyCode();
    }
    this.#roster.render((member) => ({
      ...this.#describeMember(member),
      isPinned: this.context.pins.isPinned(member),
    }));
    let decryptedCount = 0;
    for (const reception of receptions.values()) if (reception.isDecrypted && isRecent(reception)) decryptedCount++;
    const total = `${(isSummary ? memberCount : members.size).toLocaleString("en")} ${rosterLabels[phase] ?? "in the call"}`;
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
