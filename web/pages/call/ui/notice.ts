import { getElement, setText, setVisible, type Severity } from "../../dom.js";

/** The text under the header. It says what happened and what to do. */
export interface Notice {
  readonly text: string;
  /** The error's own message, for whoever helps the user. It is collapsed. */
  readonly detail?: string | undefined;
  /** Offers "Join again", which must be able to succeed with the same link. */
  readonly canRejoin?: boolean;
  readonly canStopWaiting?: boolean;
}

/** A failure that the page has already put into the user's words. */
export class NoticeError extends Error {
  constructor(readonly notice: Notice) {
    super(notice.text);
  }
}

export function showNotice(severity: Severity, notice: Notice | undefined): void {
  getElement("notice", HTMLElement).className = `notice ${severity}`;
  setVisible("notice", notice !== undefined);
  setText("notice-text", notice?.text ?? "");
  setText("notice-detail", notice?.detail ?? "");
  setVisible("notice-disclosure", Boolean(notice?.detail));
  setVisible("rejoin", notice?.canRejoin ?? false);
  setVisible("stop-waiting", notice?.canStopWaiting ?? false);
}
