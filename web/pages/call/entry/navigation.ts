// Opening another link loads the page again, which needs a node that is up.

import type { Client } from "@rollcall/client";
import { getServerUrl } from "../../link.js";
import { type CallLink, formatCallLink } from "./call-link.js";

const probeTimeoutMs = 2_000;

/** Opens `link` on this page's node or, if only another node of `client` answers, on that one. */
export async function openCallLink(link: CallLink, client: Client): Promise<void> {
  const { serverUrl, fallbackUrls } = client.getServerUrls();
  const ownUrl = getServerUrl();
  const otherUrls = [serverUrl, ...fallbackUrls].map((url) => `${url}/`).filter((url) => url !== ownUrl);
  // The device's identity and pins belong to the origin, so the page changes it only if it must.
  const url =
    otherUrls.length === 0
      ? ownUrl
      : await probeNode(ownUrl)
          .catch(() => Promise.any(otherUrls.map(probeNode)))
          .catch(() => ownUrl);
  location.assign((url === ownUrl ? "" : url) + formatCallLink(link));
}

async function probeNode(url: string): Promise<string> {
  const signal = AbortSignal.timeout(probeTimeoutMs);
  await fetch(`${url}healthz`, { method: "HEAD", mode: "no-cors", cache: "no-store", signal });
  return url;
}
