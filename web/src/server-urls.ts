import type { Welcome } from "./generated/rollcall/v1/device_pb.js";

const maxNodeCount = 32;

/** The URLs of one server, in the order in which to try them. */
export class ServerUrls {
  /** The configured `serverUrl`. */
  readonly primaryUrl: string;
  readonly #configured: readonly string[];
  #urls: string[];
  /** For each URL, the own URL of the node that last answered there. */
  readonly #nodeUrls = new Map<string, string | undefined>();

  constructor(serverUrl: string, fallbackUrls: readonly string[] = []) {
    this.primaryUrl = parseServerUrl(serverUrl);
    this.#configured = [this.primaryUrl, ...shuffle(fallbackUrls).map(parseServerUrl)];
    this.#urls = [...new Set(this.#configured)];
  }

  get count(): number {
    return this.#urls.length;
  }

  /** `history` has the URLs that one call has tried, oldest first. They follow all others, whatever other calls do. */
  getFirst(history: readonly string[] = []): string {
    return this.listUrls(history)[0] ?? "";
  }

  listUrls(history: readonly string[] = []): string[] {
    return [...this.#urls].sort((left, right) => history.indexOf(left) - history.indexOf(right));
  }

  listOthers(url: string): string[] {
    return this.#urls.filter((other) => other !== url);
  }

  recordWelcome(url: string, { ownNodeUrl }: Welcome): void {
    this.#nodeUrls.set(url, normalizeUrl(ownNodeUrl));
  }

  /** Returns the other URLs that are known to reach the same node as `url`. */
  listAliases(url: string): string[] {
    const getNodeUrl = (listed: string) => this.#nodeUrls.get(listed) ?? listed;
    return this.#urls.filter((other) => other !== url && getNodeUrl(other) === getNodeUrl(url));
  }

  /** Moves a URL that has answered to the front. */
  prefer(url: string): void {
    this.#urls.sort((left, right) => Number(right === url) - Number(left === url));
  }

  /** Moves a URL that is being tried, or was lost, to the back. */
  avoid(url: string): void {
    this.#urls.sort((left, right) => Number(left === url) - Number(right === url));
  }

  /** Replaces the server's own list. It skips a URL that is invalid, or has another scheme than `serverUrl`. */
  setNodeUrls(nodeUrls: readonly string[]): void {
    const { protocol } = new URL(this.getFirst());
    const usable = shuffle(nodeUrls.slice(0, maxNodeCount)).flatMap((text) => normalizeUrl(text) ?? []);
    const listed = [...this.#configured, ...usable.filter((url) => url.startsWith(protocol))];
    this.#urls = [...new Set([...this.#urls.filter((url) => listed.includes(url)), ...listed])];
  }
}

/** Returns `serverUrl` without a final slash. It refuses a URL that would send the token in plain text. */
function parseServerUrl(serverUrl: string): string {
  const url = normalizeUrl(serverUrl);
  if (url) return url;
  const redacted = serverUrl.replace(/^([^:/]*:\/\/)?(?:[^?#]*@)?([^?#]*).*/s, "$1$2");
  throw new TypeError(`serverUrl is ${JSON.stringify(redacted)}, expected https, or http with a loopback host`);
}

function normalizeUrl(text: string): string | undefined {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url?.hostname ?? "");
  const isSecure = url?.protocol === "https:" || (url?.protocol === "http:" && isLoopback);
  return isSecure ? url.origin + url.pathname.replace(/\/+$/, "") : undefined;
}

/** A random order spreads the devices of a lost node over the others. */
function shuffle(urls: readonly string[]): string[] {
  const drawn = urls.map((url) => ({ url, rank: Math.random() }));
  return drawn.sort((left, right) => left.rank - right.rank).map(({ url }) => url);
}
