import { createServices, type Services } from "@rollcall/client";
import { getServerUrl } from "../link.js";

/** The admin API of the page's server, which moves to another node when one fails. */
export class AdminClient {
  service: Services["admin"];
  #fallbackUrls: string[] = [];

  constructor(private readonly token: string) {
    this.service = this.#createService();
  }

  /** `nodeUrls` is from a status. A node that is starting may know none, which keeps the previous list. */
  setNodeUrls(nodeUrls: string[]): void {
    const usableUrls = nodeUrls.filter((url) => url.startsWith(location.protocol));
    if (usableUrls.length === 0 || usableUrls.join() === this.#fallbackUrls.join()) return;
    this.#fallbackUrls = usableUrls;
    this.service = this.#createService();
  }

  #createService(): Services["admin"] {
    return createServices({ serverUrl: getServerUrl(), fallbackUrls: this.#fallbackUrls, token: this.token }).admin;
  }
}
