import { formatError, getElement, setText } from "../dom.js";

const pollIntervalMs = 2_000;
/** Covers one interval and a roster comparison, which waits 2 s for a silent server. */
const maxDataAgeMs = 6_000;
const timeFormat = new Intl.DateTimeFormat(undefined, { timeStyle: "medium" });

export interface PollOptions {
  /** The element that shows the data. It has the class "stale", and "ID-staleness" says why, unless they are current. */
  readonly sectionId: string;
  readonly signal: AbortSignal;
  readonly refresh: () => Promise<void>;
  readonly onError?: (error: unknown) => void;
}

/** Refreshes a section while the page is visible, until `signal` aborts. */
export async function pollSection({ sectionId, signal, refresh, onError }: PollOptions): Promise<void> {
  const section = getElement(sectionId, HTMLElement);
  let refreshedAt: Date | undefined;
  let expiryTimer: number | undefined;
  const setStaleness = (cause: string) => {
    const prefix = refreshedAt ? `Out of date since ${timeFormat.format(refreshedAt)}` : "No data";
    section.classList.toggle("stale", cause !== "");
    setText(`${sectionId}-staleness`, cause && `${prefix}: ${cause}.`);
  };
  while (!signal.aborted) {
    try {
      if (!document.hidden) {
        await refresh();
        refreshedAt = new Date();
        setStaleness("");
        clearTimeout(expiryTimer);
        expiryTimer = window.setTimeout(setStaleness, maxDataAgeMs, "waiting for the server");
      }
    } catch (error) {
      clearTimeout(expiryTimer);
      setStaleness(`the last request failed (${formatError(error)})`);
      onError?.(error);
    }
    await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
  }
  clearTimeout(expiryTimer);
}
