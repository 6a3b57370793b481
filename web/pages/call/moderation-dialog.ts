// The dialog for the room: its lock, invitations and bans, and the end of the call.

import { JoinRule, RoomMembership, RoomView } from "@rollcall/client";
import type { GetRoomResponse } from "../../src/generated/rollcall/v1/room_service_pb.js";
import { addClickListener, createElement, getElement, setChildren, setText, setVisible } from "../dom.js";
import { confirmAction, Dialog } from "./dialog.js";
import { describeRequestFailure } from "./failures.js";
import { NoticeError } from "./notice.js";
import { callOptions, type Room } from "./room.js";

/** Keeps the DOM small in a room with thousands of invitations. The filter reaches the others. */
const maxRowCount = 50;
const pollIntervalMs = 2_000;

export class ModerationDialog {
  readonly #dialog = new Dialog("moderation");
  readonly #inviteInput = getElement("invitee", HTMLInputElement);
  readonly #filterInput = getElement("user-filter", HTMLInputElement);
  /** Its members are the invited and the banned. It is undefined while loading, and after a failed read. */
  #settings: GetRoomResponse | undefined;
  #readFailure = "";
  #readCount = 0;
  #isReading = false;

  constructor(private readonly room: Room) {
    addClickListener("lock-room", () => this.#toggleLock());
    addClickListener("end-call", () => this.#confirmEnd());
    getElement("invite-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#inviteUser();
    });
    this.#filterInput.addEventListener("input", () => this.#render());
    setInterval(() => {
      if (this.#dialog.isOpen && !document.hidden && !this.#isReading) void this.#refreshRoom();
    }, pollIntervalMs);
  }

  open(): void {
    this.#filterInput.value = "";
    this.#settings = undefined;
    this.#readFailure = "";
    setText("invite-result", "");
    this.#render();
    this.#dialog.open();
    void this.#refreshRoom();
  }

  /** Does not reject, so a failed read is never taken for the failure of the change before it. */
  async #refreshRoom(): Promise<void> {
    const readNumber = ++this.#readCount;
    this.#isReading = true;
    const [result] = await Promise.allSettled([this.room.refreshSettings(RoomView.INVITES_AND_BANS)]);
    if (readNumber !== this.#readCount) return;
    this.#isReading = false;
    this.#settings = result.status === "fulfilled" ? result.value : undefined;
    this.#readFailure = result.status === "rejected" ? describeRequestFailure(result.reason, false) : "";
    this.#render();
  }

  #changeRoom(button: HTMLButtonElement, request: () => Promise<unknown>): void {
    void this.#dialog.runRequest(() => request().finally(() => void this.#refreshRoom()), button);
  }

  #toggleLock(): void {
    const { roomId } = this.room;
    const setJoinRule = (joinRule: JoinRule) => this.room.service.setJoinRule({ roomId, joinRule }, callOptions);
    const button = getElement("lock-room", HTMLButtonElement);
    // The label is what the moderator saw, and a poll may have changed the room's settings since.
    if (button.textContent === "Lock room") {
      this.#changeRoom(button, () => setJoinRule(JoinRule.INVITE));
      return;
    }
    confirmAction({
      question: "Make this room public?",
      consequence:
        "Any user of any server in the federation who has the room's ID can then join the call without an invitation. Locking it again removes nobody.",
      buttonLabel: "Make public",
      action: () => setJoinRule(JoinRule.PUBLIC).finally(() => void this.#refreshRoom()),
    });
  }

  #confirmEnd(): void {
    const { roomId } = this.room;
    this.#dialog.close();
    confirmAction({
      question: "End the call for everyone?",
      consequence: "Every member leaves the call, you included. They stay in the room, and can start a new call.",
      buttonLabel: "End call",
      action: () => this.room.service.endCall({ roomId }, callOptions),
    });
  }

  #inviteUser(): void {
    const { service, roomId } = this.room;
    const userId = this.#inviteInput.value.trim();
    setText("invite-result", "");
    if (!/^@[^:\s]+:\S+$/.test(userId)) {
      this.#dialog.showError("Enter a full user ID, in the form @name:server.");
      return;
    }
    this.#changeRoom(getElement("invite", HTMLButtonElement), async () => {
      const { receipt } = await service.inviteUser({ roomId, userId }, callOptions);
      if (this.#inviteInput.value.trim() === userId) this.#inviteInput.value = "";
      // Servers keep no list of their users, so none can check the name of somebody who has never entered the room.
      if (receipt?.moderation?.isKnownUser !== false) return;
      const advice = "The invitation works only if the ID is exact, letter case included.";
      setText("invite-result", `${userId} is new to this room. ${advice}`);
    });
  }

  /** It reads the room first, because a leader of release 0.2 ignores `onlyIfInvited` and ejects a user who has joined. */
  async #withdrawInvite(userId: string): Promise<void> {
    const { members } = await this.room.refreshSettings(RoomView.INVITES_AND_BANS).catch((error: unknown) => {
      throw new NoticeError({ text: describeRequestFailure(error, false) });
    });
    if (!members.some((member) => member.userId === userId && member.membership === RoomMembership.INVITE)) {
      throw new NoticeError({ text: `${userId} has no open invitation any more, so nothing was changed.` });
    }
    await this.room.service.kickUser({ roomId: this.room.roomId, userId, onlyIfInvited: true }, callOptions);
  }

  #render(): void {
    const isLocked = this.#settings?.joinRule === JoinRule.INVITE;
    const lockState = isLocked
      ? "The room is locked: only its members and invited users can join."
      : "The room is public: any user of the federation who has its ID can join.";
    setText("lock-state", this.#settings ? lockState : this.#readFailure || "Loading…");
    setText("lock-room", isLocked ? "Unlock room" : "Lock room");
    setVisible("lock-room", this.#settings !== undefined);
    this.#filterInput.hidden = (this.#settings?.members.length ?? 0) <= maxRowCount && this.#filterInput.value === "";
    this.#renderList("invites", RoomMembership.INVITE, "Withdraw", (userId) => this.#withdrawInvite(userId));
    this.#renderList("bans", RoomMembership.BAN, "Lift ban", (userId) =>
      this.room.service.unbanUser({ roomId: this.room.roomId, userId }, callOptions),
    );
  }

  #renderList(
    id: string,
    membership: RoomMembership,
    buttonLabel: string,
    undoMembership: (userId: string) => Promise<unknown>,
  ): void {
    const query = this.#filterInput.value.trim().toLowerCase();
    const matches = (this.#settings?.members ?? []).filter(
      (member) => member.membership === membership && member.userId.toLowerCase().includes(query),
    );
    const list = getElement(id, HTMLElement);
    const previousRows = new Map([...list.querySelectorAll("li")].map((row) => [row.dataset.key, row]));
    const rows = matches.slice(0, maxRowCount).map(({ userId, reason }) => {
      // A row that stays keeps its focus, and its button's request.
      const key = `${userId} ${reason}`;
      const previous = previousRows.get(key);
      if (previous) return previous;
      const button = createElement("button", "", buttonLabel);
      button.onclick = () => this.#changeRoom(button, () => undoMembership(userId));
      const label = createElement("span", "", createElement("bdi", "", userId), createElement("bdi", "detail", reason));
      const row = createElement("li", "row", label, button);
      row.dataset.key = key;
      return row;
    });
    const hiddenCount = matches.length - rows.length;
    if (hiddenCount > 0) rows.push(createElement("li", "secondary", `${hiddenCount.toLocaleString("en")} more`));
    const placeholder = this.#readFailure ? "Unknown" : "Loading…";
    if (matches.length === 0) rows.push(createElement("li", "secondary", this.#settings ? "Nobody" : placeholder));
    setChildren(list, rows);
  }
}
