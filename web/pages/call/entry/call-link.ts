import { isWellFormedToken, takeLinkParameters } from "../../link.js";
import { damagedLinkText } from "../failures.js";
import { parseMediaUrl } from "../media/forwarder.js";
import { NoticeError } from "../ui/notice.js";

export interface CallLink {
  /** Empty in a link to the user's list of rooms. */
  readonly roomId: string;
  /** Empty in a guest link that has not been redeemed. */
  readonly token: string;
  /** Empty unless it is a guest link. */
  readonly guestSecret: string;
  /** The forwarder, for a room without the setting sfu_url. */
  readonly mediaUrl: URL | undefined;
  /** The page joins muted, with a summary of the roster. */
  readonly isListener: boolean;
}

/** Returns the link that opened this tab, or throws a NoticeError. */
export function takeCallLink(): CallLink {
  const parameters = takeLinkParameters();
  if (parameters.size === 0) {
    throw new NoticeError({
      text: "To join a call, open the call link that its organiser sent you.",
      detail:
        "A call link ends with #room=ROOM&token=TOKEN or #room=ROOM&guest=SECRET, and your list of rooms with #token=TOKEN",
    });
  }
  const getParameter = (name: string, expectation: string, isValid: (value: string) => boolean) => {
    const value = parameters.get(name)?.trim() ?? "";
    if (isValid(value)) return value;
    throw new NoticeError({ text: damagedLinkText, detail: `the link's "${name}" is not ${expectation}` });
  };
  const isGuest = parameters.has("guest");
  const isMediaUrl = (value: string) => !parameters.has("media") || parseMediaUrl(value) !== undefined;
  return {
    roomId: getParameter("room", "a room ID", (value) => value !== "" || !(isGuest || parameters.has("room"))),
    token: isGuest ? "" : getParameter("token", "a token", isWellFormedToken),
    guestSecret: isGuest ? getParameter("guest", "a guest link's secret", isWellFormedToken) : "",
    mediaUrl: parseMediaUrl(getParameter("media", "a wss: URL, or a ws: URL on 127.0.0.1 or localhost", isMediaUrl)),
    isListener: getParameter("role", '"listener"', (value) => value === "" || value === "listener") !== "" || isGuest,
  };
}

/** Returns the address of this page for a user's room, or for their list of rooms if `roomId` is empty. */
export function formatCallLink({ roomId, token, mediaUrl }: CallLink): string {
  const parameters = { ...(roomId && { room: roomId }), token, ...(mediaUrl && { media: mediaUrl.href }) };
  return `#${new URLSearchParams(parameters).toString()}`;
}
