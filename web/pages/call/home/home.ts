// The page of a link without a room: the user's rooms and invitations, and the creation of a room.

import { type MyRoom, type Services, watchMyRooms } from "@rollcall/client";
import {
  addSubmitListener,
  createButton,
  createElement,
  formatError,
  getElement,
  setText,
  setVisible,
} from "../../dom.js";
import type { CallLink } from "../entry/call-link.js";
import { openCallLink } from "../entry/navigation.js";
import { describeLinkFailure, describeRequestFailure } from "../failures.js";
import { callOptions, moderatorLevel } from "../room.js";
import { runAction } from "../ui/actions.js";
import { showNotice } from "../ui/notice.js";
import { PagedList, type Row } from "../ui/paged-list.js";
import { createRoom } from "./create-room.js";
import { createFailoverServices } from "./node-discovery.js";

type OpenRoom = (roomId: string) => Promise<void>;

const collator = new Intl.Collator();

export function startHomePage(link: CallLink): void {
  const { services, client } = createFailoverServices(link.token);
  const openRoom: OpenRoom = (roomId) => openCallLink({ ...link, roomId }, client);
  const [myRooms, search] = [watchMyRooms(services), getElement("room-search", HTMLInputElement)];
  const list = new PagedList<MyRoom>(getElement("rooms", HTMLElement), {
    getKey: ({ roomId }) => roomId,
    createRow: ({ roomId }) => createRoomRow(services, roomId, openRoom),
  });
  const renderRooms = () => {
    const [rooms, query] = [myRooms.getRooms().toSorted(compareRooms), search.value.trim().toLowerCase()];
    const matches = rooms.filter(({ name }) => name.toLowerCase().includes(query));
    list.render(matches, query ? "No room matches the search." : "You are in no room, and have no invitation.");
    const ringText = rooms[0]?.ring ? `${describeRing(rooms[0])} to \u2068${getRoomName(rooms[0])}\u2069.` : "";
    setText("ringing", ringText);
    document.title = `${ringText ? "Incoming call" : "My rooms"} · Rollcall`;
  };
  list.render([], "Loading…");
  search.addEventListener("input", renderRooms);
  myRooms.on("change", () => {
    showNotice("neutral", undefined);
    renderRooms();
  });
  myRooms.on("retry", (error) =>
    showNotice("warning", {
      text: "Your server does not answer, so this list may be old. Reconnecting.",
      detail: formatError(error),
    }),
  );
  myRooms.waitReady().then(renderRooms, () => undefined);
  myRooms.on("error", (error) => {
    setVisible("home", false);
    showNotice("error", describeLinkFailure(error) ?? { text: describeRequestFailure(error, false) });
  });
  bindCreation(services, link, openRoom);
  addSubmitListener("open-room-form", () => {
    const text = getElement("open-room-id", HTMLInputElement).value.trim();
    const roomId = new URLSearchParams(text.split("#")[1]).get("room") ?? text;
    void openRoom(roomId);
  });
  setText("room-summary", "End-to-end encrypted calls");
  setVisible("home", true);
}

function bindCreation(services: Services, link: CallLink, openRoom: OpenRoom): void {
  const [nameInput, urlInput] = [
    getElement("new-room-name", HTMLInputElement),
    getElement("new-room-media", HTMLInputElement),
  ];
  urlInput.value = link.mediaUrl?.href ?? "";
  getElement("create-form", HTMLFormElement).addEventListener("submit", (event) => {
    event.preventDefault();
    void runAction(getElement("create-hall", HTMLButtonElement), async () => {
      const [isHall, sfuUrl] = [event.submitter?.id !== "create-meeting", urlInput.value.trim().replace(/\/$/, "")];
      const roomId = await createRoom(services, nameInput.value.trim(), isHall, sfuUrl);
      await openRoom(roomId);
    });
  });
}

function createRoomRow(services: Services, roomId: string, openRoom: OpenRoom): Row<MyRoom> {
  const [name, detail] = [createElement("bdi", "member-title"), createElement("small", "detail")];
  const open = createButton("", () => openRoom(roomId));
  const decline = createButton("Decline", (button) =>
    runAction(button, () => services.myRooms.declineInvitation({ roomId }, callOptions)),
  );
  const element = createElement("li", "row", createElement("span", "member-name", name, detail), decline, open);
  const update = (room: MyRoom) => {
    const isInvited = room.membership === "invited";
    const role = isInvited ? `Invited by ${room.inviterId}` : room.level >= moderatorLevel ? "Moderator" : "Member";
    const size = room.callSize > 0 ? ` · ${room.callSize.toLocaleString("en")} in the call` : "";
    setText(name, getRoomName(room));
    setText(detail, (room.ring ? describeRing(room) : role) + size);
    setText(open, room.ring ? "Answer" : "Open");
    open.classList.toggle("primary", room.ring !== undefined);
    decline.hidden = !isInvited && !room.ring;
  };
  return { element, update };
}

function getRoomName({ name }: MyRoom): string {
  return name || "Unnamed room";
}

function describeRing({ ring }: MyRoom): string {
  return `${ring?.callerName ? `\u2068${ring.callerName}\u2069 (${ring.callerId})` : (ring?.callerId ?? "")} is calling you`;
}

/** Rings come first, then invitations, and then calls in progress. */
function compareRooms(left: MyRoom, right: MyRoom): number {
  const getRank = ({ ring, membership, callSize }: MyRoom) =>
    ring ? 0 : membership === "invited" ? 1 : callSize > 0 ? 2 : 3;
  return getRank(left) - getRank(right) || collator.compare(left.name, right.name);
}
