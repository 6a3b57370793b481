// A town hall that is created and run only through the page's controls.

import assert from "node:assert/strict";
import { after, type TestContext } from "node:test";
import type { Browser, BrowserContextOptions, Locator, Page } from "playwright-core";
import { launchBrowser, openPage, pageProblems, pressButton, waitForStatus } from "./browser.js";
import { Cluster } from "./cluster.js";
import { changeLink } from "./test-room.js";

export const timeoutMs = 30_000;
export const phone = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };
/** The microphone beeps, and the camera shows a test pattern. */
export const fakeDeviceArguments = ["--use-fake-device-for-media-stream", "--use-fake-ui-for-media-stream"];

/** Starts three servers and a browser that last until the end of the test file. */
export async function startHallSuite() {
  const [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser(fakeDeviceArguments)]);
  after(async () => {
    await browser.close();
    await cluster.stop();
  });
  const createVisitors = (context: TestContext) => {
    const visitors = new Visitors(cluster, browser);
    context.after(async () => {
      await visitors.closePages();
      assert.deepEqual(pageProblems.splice(0), []);
    });
    return visitors;
  };
  return { cluster, createVisitors };
}

/** Opens pages, each of which is a new browser profile. */
export class Visitors {
  readonly #pages: Page[] = [];

  constructor(
    private readonly cluster: Cluster,
    private readonly browser: Browser,
  ) {}

  async openLink(link: string, options: BrowserContextOptions = {}): Promise<Page> {
    const page = await openPage(this.browser, link, { permissions: ["clipboard-read", "clipboard-write"], ...options });
    page.setDefaultTimeout(timeoutMs);
    this.#pages.push(page);
    return page;
  }

  /** Opens the page of a user whose token has the name `name`. Without `roomId` it is their list of rooms. */
  async openAccount(serverIndex: number, name: string, roomId?: string, kind = "person"): Promise<Page> {
    const user = name.split(" ")[0]?.toLowerCase() ?? "";
    const token = (
      await this.cluster.runRollcall(serverIndex, "token", user, `--name=${name}`, `--kind=${kind}`)
    ).trim();
    const link = `${this.cluster.getServer(serverIndex).url}/#token=${token}`;
    return this.openLink(roomId ? changeLink(link, { room: roomId }) : link);
  }

  /** Returns the page of a new hall's chair, who has joined the closed call. */
  async createHall(name: string, mediaUrl = this.cluster.description.media_url): Promise<Page> {
    const chair = await this.openAccount(0, "Alice Moreau");
    await chair.getByLabel("Name", { exact: true }).fill(name);
    await chair.getByLabel("Media server's URL").fill(mediaUrl);
    await pressVisible(chair, "Create a town hall");
    await chair.getByRole("heading", { name }).waitFor();
    await pressVisible(chair, "Join");
    await waitForStatus(chair, "Connected", timeoutMs);
    return chair;
  }

  /** Opens a guest link on a phone, and submits a name. */
  async enterAsGuest(link: string, name: string): Promise<Page> {
    const page = await this.openLink(link, phone);
    await page.getByLabel("Your name").fill(name);
    await pressButton(page, "Join");
    return page;
  }

  async closePages(): Promise<void> {
    await Promise.all(this.#pages.map((page) => page.close()));
  }
}

/** Unlike `pressButton`, it waits until the button is enabled. */
export async function pressVisible(scope: Page | Locator, name: string): Promise<void> {
  await scope.getByRole("button", { name, exact: true, disabled: false }).press("Enter");
}

/** Creates a guest link on the moderator's server, and returns what the page copies to the clipboard. */
export async function shareGuestLink(moderator: Page, maxGuestCount?: number): Promise<string> {
  await pressVisible(moderator, "Guest links");
  if (maxGuestCount) await moderator.getByLabel("Guests, at most").fill(String(maxGuestCount));
  await pressVisible(moderator, "Create link");
  await pressVisible(moderator, "Copy");
  await moderator.getByText("Copied.").waitFor();
  const link = await moderator.evaluate(() => navigator.clipboard.readText());
  await pressVisible(moderator, "Close");
  return link;
}

export function getRoomId(guestLink: string): string {
  return new URLSearchParams(new URL(guestLink).hash.slice(1)).get("room") ?? "";
}

/** Returns the row of `name` in the chair's "Waiting room" or "Hands", or on anyone's "Stage". */
export function findRow(page: Page, region: string, name: string): Locator {
  return page.getByRole("region", { name: region, exact: true }).getByRole("listitem").filter({ hasText: name });
}

/** Waits until `listener` plays decrypted sound of the speaker `name`. */
export function waitUntilHeard(listener: Page, name: string): Promise<void> {
  return findRow(listener, "Stage", name).getByText("Speaking").waitFor();
}

/** Confirms the open question, and waits for the server's answer. */
export async function confirmAction(page: Page, label: string): Promise<void> {
  await pressVisible(page.getByRole("alertdialog"), label);
  await page.getByRole("alertdialog").waitFor({ state: "hidden" });
}

export async function downloadAttendance(chair: Page): Promise<Record<string, string | undefined>[]> {
  await pressVisible(chair, "Attendance");
  const downloading = chair.waitForEvent("download");
  await chair.getByRole("link", { name: "Download attendance.csv" }).press("Enter");
  const chunks = await (await (await downloading).createReadStream()).toArray();
  await pressVisible(chair, "Close");
  const [header = [], ...rows] = new TextDecoder()
    .decode(Buffer.concat(chunks))
    .trimEnd()
    .split("\n")
    .map((line) => line.split(","));
  return rows.map((cells) => Object.fromEntries(header.map((column, index) => [column, cells[index]])));
}
