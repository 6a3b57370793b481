import { createServices, JoinRule, type Services } from "@rollcall/client";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import { joinCall, openPage } from "./browser.js";
import type { Cluster } from "./cluster.js";

/** Returns `link` with other values for some of its fragment's parameters. */
export function changeLink(link: string, changes: Record<string, string>): string {
  const url = new URL(link);
  const parameters = Object.fromEntries(new URLSearchParams(url.hash.slice(1)));
  url.hash = new URLSearchParams({ ...parameters, ...changes }).toString();
  return url.href;
}

/** A room for one test. Its creator is "alice" of server 0. */
export class TestRoom {
  readonly #pages: Page[] = [];

  private constructor(
    private readonly cluster: Cluster,
    private readonly browser: Browser,
    /** Acts as the creator. */
    readonly service: Services["rooms"],
    readonly roomId: string,
  ) {}

  static async create(cluster: Cluster, browser: Browser, joinRule = JoinRule.PUBLIC): Promise<TestRoom> {
    const { url, token } = cluster.getServer(0);
    const { rooms } = createServices({ serverUrl: url, token });
    const { roomId } = await rooms.createRoom({ name: "Town hall", joinRule });
    return new TestRoom(cluster, browser, rooms, roomId);
  }

  async createLink(serverIndex: number, user: string, changes: Record<string, string> = {}): Promise<string> {
    return changeLink(await this.cluster.createCallLink(serverIndex, user), { room: this.roomId, ...changes });
  }

  /** The page closes with the room. */
  async openLink(link: string, options: BrowserContextOptions = {}): Promise<Page> {
    const page = await openPage(this.browser, link, options);
    page.setDefaultTimeout(15_000);
    this.#pages.push(page);
    return page;
  }

  async addMember(serverIndex: number, user: string, options: BrowserContextOptions = {}): Promise<Page> {
    const page = await this.openLink(await this.createLink(serverIndex, user), options);
    await joinCall(page, user);
    return page;
  }

  async listUserIds(): Promise<string[]> {
    const { entries } = await this.service.getRoster({ roomId: this.roomId });
    return entries.map((entry) => entry.userId).sort();
  }

  async closePages(): Promise<void> {
    await Promise.all(this.#pages.map((page) => page.close()));
  }
}
