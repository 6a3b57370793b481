import { isWellFormedToken, takeLinkParameters } from "../../link.js";
import { damagedLinkText } from "../failures.js";
import { NoticeError } from "../ui/notice.js";

export interface CallLink {
  readonly roomId: string;
  readonly token: string;
  readonly mediaUrl: URL;
  /** The page joins muted, with a summary of the roster. */
  readonly isListener: boolean;
}

/** Returns the link that opened this tab, or throws a NoticeError. */
export function takeCallLink(): CallLink {
  const parameters = takeLinkParameters();
  if (parameters.size === 0) {
    throw new NoticeError({
      text: "To join a call, open the call link that its organiser sent you.",
      detail: "A call link ends with #room=ROOM&token=TOKEN&media=MEDIA_URL",
    });
  }
  const getParameter = (name: string, expectation: string, isValid: (value: string) => boolean) => {
    const value = parameters.get(name)?.trim() ?? "";
    if (isValid(value)) return value;
    throw new NoticeError({ text: damagedLinkText, detail: `the link's "${name}" is not ${expectation}` });
  };
  return {
    roomId: getParameter("room", "a room ID", (value) => value !== ""),
    token: getParameter("token", "a token", isWellFormedToken),
    mediaUrl: new URL(getParameter("media", "a wss: URL, or a ws: URL on 127.0.0.1 or localhost", isMediaUrl)),
    isListener: getParameter("role", '"listener"', (value) => value === "" || value === "listener") !== "",
  };
}

/** Accepts what the page's Content-Security-Policy does. */
function isMediaUrl(text: string): boolean {
  if (!URL.canParse(text)) return false;
  const { protocol, hostname, hash } = new URL(text);
  return hash === "" && (protocol === "wss:" || (protocol === "ws:" && ["127.0.0.1", "localhost"].includes(hostname)));
}
