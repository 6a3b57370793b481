import assert from "node:assert/strict";
import type { Browser, CDPSession } from "playwright-core";
import { waitUntil } from "./wait.js";

/**
 * A tab that Playwright does not control. Playwright keeps its own pages visible and focused, so
 * Chromium would neither throttle nor freeze them. These tabs share their storage, so two with the
 * same server are the same device.
 */
export class BackgroundTab {
  #lastCommandId = 0;

  private constructor(
    private readonly session: CDPSession,
    private readonly targetId: string,
    private readonly sessionId: string,
  ) {}

  static async open(browser: Browser, url: string): Promise<BackgroundTab> {
    const session = await browser.newBrowserCDPSession();
    const { targetId } = await session.send("Target.createTarget", { url: "about:blank" });
    const { sessionId } = await session.send("Target.attachToTarget", { targetId, flatten: false });
    const tab = new BackgroundTab(session, targetId, sessionId);
    // The short grace period of launchBrowser applies only to a tab that is hidden before its first paint, so the
    // style sheet is held back until then.
    await tab.#sendCommand("Fetch.enable", { patterns: [{ resourceType: "Stylesheet" }] });
    await tab.#sendCommand("Page.navigate", { url });
    await waitUntil("the page", 10_000, () => tab.evaluate('location.href !== "about:blank"'));
    await session.send("Target.createTarget", { url: "about:blank" });
    await waitUntil("the tab is hidden", 10_000, () => tab.evaluate("document.hidden"));
    await tab.#sendCommand("Fetch.disable", {});
    return tab;
  }

  async evaluate(expression: string): Promise<unknown> {
    const result = await this.#sendCommand("Runtime.evaluate", { expression, awaitPromise: true });
    return (result as { result: { value?: unknown } }).result.value;
  }

  async joinCall(): Promise<void> {
    await waitUntil("the join form", 10_000, () =>
      this.evaluate('document.getElementById("join-form")?.hidden === false'),
    );
    await this.evaluate('document.getElementById("join").click()');
  }

  /** "frozen" stops the tab's scripts, timers and workers, as a browser does to save energy. */
  async setLifecycleState(state: "frozen" | "active"): Promise<void> {
    await this.#sendCommand("Page.setWebLifecycleState", { state });
  }

  async close(): Promise<void> {
    await this.session.send("Target.closeTarget", { targetId: this.targetId });
  }

  async #sendCommand(method: string, params: object): Promise<unknown> {
    const id = ++this.#lastCommandId;
    const response = new Promise<{ result?: unknown; error?: unknown }>((resolve) => {
      const handleMessage = ({ message }: { message: string }) => {
        const parsed = JSON.parse(message) as { id?: number; result?: unknown };
        if (parsed.id !== id) return;
        this.session.off("Target.receivedMessageFromTarget", handleMessage);
        resolve(parsed);
      };
      this.session.on("Target.receivedMessageFromTarget", handleMessage);
    });
    await this.session.send("Target.sendMessageToTarget", {
      sessionId: this.sessionId,
      message: JSON.stringify({ id, method, params }),
    });
    const { result, error } = await response;
    assert.equal(error, undefined);
    return result;
  }
}
