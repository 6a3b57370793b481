// The entry point of the call page. Its link leads to the user's list of rooms, or to one room's call.

import { addSubmitListener, setVisible } from "../dom.js";
import { startCallPage } from "./call-page.js";
import { takeCallLink } from "./entry/call-link.js";
import { loadGuest, registerGuest } from "./entry/guest.js";
import { describeStartFailure } from "./failures.js";
import { startHomePage } from "./home/home.js";
import { bindActionFailure } from "./ui/actions.js";
import { NoticeError, showNotice } from "./ui/notice.js";
import { ignoreRepeatedClicks } from "./ui/repeated-clicks.js";
import { trackVisualViewport } from "./ui/viewport.js";

async function startPage(): Promise<void> {
  const link = takeCallLink();
  if (!isSecureContext) {
    throw new NoticeError({ text: "This page can encrypt only over HTTPS. Ask the organiser for an https:// link." });
  }
  if (!link.roomId) {
    startHomePage(link);
    return;
  }
  if (!link.guestSecret) return startCallPage(link, { fixedName: readTokenName(link.token) });
  const knownGuest = loadGuest(link);
  const { token, name } = knownGuest ?? (await registerGuest(link));
  return startCallPage({ ...link, token }, { fixedName: name, joinsAtOnce: !knownGuest });
}

/** Returns the name that the server will take from `token`, or "". */
function readTokenName(token: string): string {
  try {
    const payload = atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(payload, (character) => character.charCodeAt(0));
    const { name } = JSON.parse(new TextDecoder().decode(bytes)) as { name?: unknown };
    return typeof name === "string" ? name : "";
  } catch {
    return ""; // The server refuses the token, and says why.
  }
}

ignoreRepeatedClicks();
trackVisualViewport();
bindActionFailure();
// The form is never sent, whichever step is listening to it.
addSubmitListener("join-form", () => undefined);
startPage().catch((error: unknown) => {
  setVisible("join-form", false);
  showNotice("error", describeStartFailure(error));
});
