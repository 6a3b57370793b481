// Tells the user what a reload has dropped: the received messages, which nothing stores, and a raised hand.

import { formatCount } from "../../dom.js";
import type { PageContext } from "../context.js";

const storageKey = `losses ${location.pathname}`;

interface SavedLosses {
  readonly roomId: string;
  readonly token: string;
  readonly messageCount: number;
  readonly handMembershipId: string | undefined;
}

/** Reports the losses of this tab's previous page with the same link, and saves the next ones when the page unloads. */
export function trackReloadLosses(context: PageContext): void {
  const { roomId, token } = context.link;
  const saved = JSON.parse(sessionStorage.getItem(storageKey) ?? "null") as SavedLosses | null;
  sessionStorage.removeItem(storageKey);
  if (saved?.roomId === roomId && saved.token === token) {
    context.handMembershipId = saved.handMembershipId;
    if (saved.messageCount > 0)
      context.messages.addNote(
        `The reload has cleared ${formatCount(saved.messageCount, "received message")}. No server keeps messages, so ask for any unanswered question again.`,
      );
  }
  addEventListener("pagehide", () => {
    const { messages, handMembershipId } = context;
    const losses: SavedLosses = { roomId, token, messageCount: messages.receivedCount, handMembershipId };
    if (losses.messageCount > 0 || handMembershipId) sessionStorage.setItem(storageKey, JSON.stringify(losses));
  });
}
