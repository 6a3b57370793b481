import { formatCount, getElement, setText, setVisible } from "../../dom.js";
import { describeRequestFailure } from "../failures.js";
import { callOptions, type Room } from "../room.js";
import { Dialog } from "../ui/dialog.js";
import { Attendance } from "./attendance.js";

/** Without it, spreadsheets read UTF-8 as a legacy encoding, and garble names. */
const byteOrderMark = "\ufeff";

let openingCount = 0;

/** Reads the room's history, and offers its attendance as a file. */
export async function showAttendanceDialog(room: Room): Promise<void> {
  const openingNumber = ++openingCount;
  const [dialog, link] = [new Dialog("attendance"), getElement("download-attendance", HTMLAnchorElement)];
  URL.revokeObjectURL(link.href);
  setVisible(link.id, false);
  setText("attendance-progress", "Reading the room's history…");
  dialog.open();

  const attendance = new Attendance();
  let [pageToken, hasDeletedEvents]: [Uint8Array, boolean] = [new Uint8Array(), false];
  do {
    const page = await room.services.rooms
      .listEvents({ roomId: room.roomId, pageToken }, callOptions)
      .catch((error: unknown) => describeRequestFailure(error, false));
    if (!dialog.isOpen || openingNumber !== openingCount) return;
    if (typeof page === "string" || page.isRestricted) {
      setText("attendance-progress", "");
      dialog.showError(typeof page === "string" ? page : "Only a moderator can read the attendance of others.");
      return;
    }
    for (const event of page.events) attendance.addEvent(event);
    [pageToken, hasDeletedEvents] = [page.nextPageToken, hasDeletedEvents || page.hasDeletedEvents];
  } while (pageToken.length > 0);

  const caveat = hasDeletedEvents ? " Expired or erased stays are absent." : "";
  setText("attendance-progress", `The room's history has ${formatCount(attendance.countUsers(), "user")}.${caveat}`);
  link.href = URL.createObjectURL(new Blob([byteOrderMark, attendance.formatCsv()], { type: "text/csv" }));
  setVisible(link.id, true);
}
