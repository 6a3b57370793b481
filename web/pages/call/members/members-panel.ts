import type { Call, CallState, KeyIndex, Member, RosterSize } from "@rollcall/client";
import { formatCount, getElement, setText, setVisible } from "../../dom.js";
import type { PageContext } from "../context.js";
import type { FrameReceiver, Reception } from "../media/receiver.js";
import { DiagnosticsNotice } from "./diagnostics-notice.js";
import { ListenerPages } from "./listeners.js";
import { showMemberDialog } from "./member-dialog.js";
import { isRecording } from "./names.js";
import { type MemberStatus, RosterView } from "./roster-view.js";

/** A sender with no frame for this long is shown as silent. */
const silenceTimeoutMs = 5_000;

/** The phases in which the roster is not current. */
const rosterLabels: Partial<Record<CallState["phase"], string>> = {
  reconnecting: "when last connected",
  leaving: "when you left",
  ended: "when you left",
};

/** The roster of one call, with whether each member's frames decrypt, and its safety code. */
export class MembersPanel {
  readonly listenerPages: ListenerPages;
  /** The key of this page's last frame. */
  sentKeyIndex: KeyIndex | undefined;
  /** The members that have the floor, and the recorders and captioners, as of the last render. */
  floorHolders: Member[] = [];
  recorders: Member[] = [];
  readonly #roster: RosterView;
  readonly #diagnostics: DiagnosticsNotice;
  #hasRosterChanged = true;
  /** The size of the roster while the call last had one. */
  #size: RosterSize = { memberCount: 0, isSummary: false };

  constructor(
    private readonly call: Call,
    private readonly receiver: FrameReceiver,
    private readonly context: PageContext,
  ) {
    this.#roster = new RosterView({
      selectMember: (member) => showMemberDialog(context, call, member),
      describeMember: (member) => ({
        ...this.#describeMember(member),
        isPinned: context.pins.isPinned(member),
        role: context.room.describeRole(member.userId),
      }),
    });
    this.#diagnostics = new DiagnosticsNotice(call);
    this.listenerPages = new ListenerPages(call, () => (this.#hasRosterChanged = true));
    call.on("rosterSize", (size) => {
      this.#hasRosterChanged ||= size.isSummary !== this.#size.isSummary;
      if (size.memberCount > 0) this.#size = size;
    });
    call.on("roster", (changes) => {
      this.#hasRosterChanged = true;
      context.departedUsers.applyChanges(changes, call.getRosterSize().isSummary);
    });
  }

  render(): void {
    const { members, receptions } = this.receiver;
    const [{ isSummary, memberCount }, { phase }] = [this.#size, this.call.getState()];
    const canQuery = isSummary && phase === "joined";
    if (canQuery) this.listenerPages.refresh(getElement("search", HTMLInputElement).value.trim());
    setVisible("show-listeners", canQuery && this.listenerPages.hasMore);
    if (this.#hasRosterChanged) {
      this.#hasRosterChanged = false;
      const listed = [...members.values()];
      const listeners = isSummary ? this.listenerPages.members.filter(({ id }) => !members.has(id)) : [];
      this.#roster.setMembers(listed.concat(listeners));
      this.floorHolders = listed.filter(({ stageRole }) => stageRole === "floor");
      this.recorders = listed.filter(isRecording);
      if (getElement("safety-dialog", HTMLDialogElement).open) void this.renderSafetyCode();
    }
    this.#roster.render();
    this.#diagnostics.render();
    let decryptedCount = 0;
    for (const reception of receptions.values()) if (reception.isDecrypted && isRecent(reception)) decryptedCount++;
    const total = `${(isSummary ? memberCount : members.size).toLocaleString("en")} ${rosterLabels[phase] ?? "in the call"}`;
    // Only the forwarder's frames pass through the page.
    const decrypted =
      this.context.media.state === "absent" ? "" : ` · you decrypt ${decryptedCount.toLocaleString("en")}`;
    setText("roster-summary", total + decrypted);
  }

  async renderSafetyCode(): Promise<void> {
    setText("safety-code", (await this.call.getSafetyCode()) || "Not in the call");
    const disclosure = getElement("sender-code-disclosure", HTMLDetailsElement);
    if (this.#size.isSummary) disclosure.open = true;
    setText("sender-code", disclosure.open ? (await this.call.getSenderCode()) || "No senders" : "");
    setVisible("whole-roster-code", !this.#size.isSummary);
  }

  /** Says whether the keys that the page held when it left still decrypt. */
  describeLockout(): string {
    const receptions = [...this.receiver.receptions.values()].filter(isRecent);
    if (receptions.length === 0) return "";
    const failureCount = receptions.filter((reception) => !reception.isDecrypted).length;
    if (failureCount === 0) return "Frames still arrive. Within 15 s this page can no longer decrypt them.";
    const result = `${failureCount.toLocaleString("en")} of ${formatCount(receptions.length, "sender")}`;
    return `Frames still arrive, and this page tries its old keys: ${result} no longer decrypt.`;
  }

  #describeMember(member: Member): MemberStatus {
    if (member.id === this.call.getMembershipId())
      return { severity: "neutral", label: "You", keyIndex: this.sentKeyIndex };
    if (member.isRejected) return { severity: "error", label: "Identity mismatch" };
    if (member.stageRole === "silenced") return { severity: "warning", label: "Silenced" };
    if (member.stageRole === "next") return { severity: "neutral", label: "Speaks next" };
    if (!member.isSender) return { severity: "neutral", label: "Listener" };
    const reception = this.receiver.receptions.get(member.id);
    if (!reception)
      return { severity: "neutral", label: this.context.media.state === "absent" ? "Sender" : "No frames yet" };
    const { keyIndex, isDecrypted } = reception;
    if (!isRecent(reception)) return { severity: "neutral", label: "Silent", keyIndex };
    if (!isDecrypted) return { severity: "error", label: "Cannot decrypt", keyIndex };
    return { severity: "success", label: "Decrypts", keyIndex };
  }
}

function isRecent({ receivedAtMs }: Reception): boolean {
  return performance.now() - receivedAtMs <= silenceTimeoutMs;
}
