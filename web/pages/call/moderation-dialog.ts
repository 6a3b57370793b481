// The dialog for the room: its lock, invitations and bans, and the end of the call.

import { JoinRule, RoomMembership, RoomView } from "@rollcall/client";
import type { RoomMember } from "../../src/generated/rollcall/v1/event_pb.js";
import { addClickListener, createElement, getElement, setText } from "../dom.js";
import { confirmAction, Dialog } from "./dialog.js";
import { callOptions, type Room } from "./room.js";

/** Keeps the DOM small in a room with thousands of invitations. The filter reaches the others. */
const maxRowCount = 50;

export class ModerationDialog {
  readonly #dialog = new Dialog("moderation");
  readonly #inviteInput = getElement("invitee", HTMLInputElement);
  readonly #filterInput = getElement("user-filter", HTMLInputElement);
  /** The invited and the banned. */
  #members: RoomMember[] = [];

  constructor(private readonly room: Room) {
    addClickListener("lock-room", () => this.#toggleLock());
    addClickListener("end-call", () => this.#confirmEnd());
    getElement("invite-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#inviteUser();
    });
    this.#filterInput.addEventListener("input", () => this.#render());
  }

  open(): void {
    this.#filterInput.value = "";
    this.#render();
    this.#dialog.open();
    void this.#dialog.runRequest(() => this.#refreshRoom());
  }

  async #refreshRoom(): Promise<void> {
    this.#members = (await this.room.refreshSettings(RoomView.INVITES_AND_BANS)).members;
    this.#render();
  }

  #changeRoom(button: HTMLButtonElement, request: () => Promise<unknown>): void {
    void this.#dialog.runRequest(() => request().then(() => this.#refreshRoom()), button);
  }

  #toggleLock(): void {
    const { service, roomId } = this.room;
    const setJoinRule = (joinRule: JoinRule) => service.setJoinRule({ roomId, joinRule }, callOptions);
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
      action: () => setJoinRule(JoinRule.PUBLIC).then(() => this.#refreshRoom()),
    });
  }

  #confirmEnd(): void {
    const { service, roomId } = this.room;
    this.#dialog.close();
    confirmAction({
      question: "End the call for everyone?",
      consequence: "Every member leaves the call, you included. They stay in the room, and can start a new call.",
      buttonLabel: "End call",
      action: () => service.endCall({ roomId }, callOptions),
    });
  }

  #inviteUser(): void {
    const { service, roomId } = this.room;
    const userId = this.#inviteInput.value.trim();
    if (!/^@[^:\s]+:\S+$/.test(userId)) {
      this.#dialog.showError("Enter a full user ID, in the form @name:server.");
      return;
    }
    this.#changeRoom(getElement("invite", HTMLButtonElement), async () => {
      await service.inviteUser({ roomId, userId }, callOptions);
      this.#inviteInput.value = "";
    });
  }

  #render(): void {
    const { service, roomId, isLocked } = this.room;
    setText("lock-room", isLocked ? "Unlock room" : "Lock room");
    setText(
      "lock-state",
      isLocked
        ? "The room is locked: only its members and invited users can join."
        : "The room is public: any user of the federation who has its ID can join.",
    );
    this.#filterInput.hidden = this.#members.length <= maxRowCount && this.#filterInput.value === "";
    this.#renderList("invites", RoomMembership.INVITE, "Withdraw", (userId) =>
      service.kickUser({ roomId, userId }, callOptions),
    );
    this.#renderList("bans", RoomMembership.BAN, "Lift ban", (userId) =>
      service.unbanUser({ roomId, userId }, callOptions),
    );
  }

  #renderList(
    id: string,
    membership: RoomMembership,
    buttonLabel: string,
    undoMembership: (userId: string) => Promise<unknown>,
  ): void {
    const query = this.#filterInput.value.trim().toLowerCase();
    const matches = this.#members.filter(
      (member) => member.membership === membership && member.userId.toLowerCase().includes(query),
    );
    const rows = matches.slice(0, maxRowCount).map(({ userId, reason }) => {
      const button = createElement("button", "", buttonLabel);
      button.onclick = () => this.#changeRoom(button, () => undoMembership(userId));
      const label = createElement("span", "", createElement("bdi", "", userId), createElement("bdi", "detail", reason));
      return createElement("li", "row", label, button);
    });
    const hiddenCount = matches.length - rows.length;
    if (hiddenCount > 0) rows.push(createElement("li", "secondary", `${hiddenCount.toLocaleString("en")} more`));
    if (matches.length === 0) rows.push(createElement("li", "secondary", "Nobody"));
    getElement(id, HTMLElement).replaceChildren(...rows);
  }
}
