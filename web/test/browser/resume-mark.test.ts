// Chromium against a server that ends TLS itself. Chromium resolves every subdomain of localhost to loopback.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import type { Browser } from "playwright-core";
import { ServerFrameSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { joinCall, launchBrowser, openPage } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

// The cluster creates its certificate authority after this process has started.
process.env.NODE_TLS_REJECT_UNAUTHORIZED = "0";

let cluster: Cluster;
let browser: Browser;

function restartServer(): Promise<void> {
  return cluster.restartServer(0, { ROLLCALL_DEVICES_HAS_WILDCARD_DOMAIN: "true" });
}

async function fetchMarkedConnectionCount(): Promise<number> {
  const { url, admin_token } = cluster.getServer(0);
  const response = await fetch(`${url}/metrics`, { headers: { Authorization: `Bearer ${admin_token}` } });
  return Number(/^rollcall_gateway_marked_connections_total (\d+)$/m.exec(await response.text())?.[1]);
}

before(async () => {
  cluster = await Cluster.start({ hasTls: true });
  browser = await launchBrowser(["--host-resolver-rules=MAP *.blocked.localhost ~NOTFOUND"]);
  await restartServer();
});

after(async () => {
  await browser.close();
  await cluster.stop();
});

for (const [name, isMarked] of [
  ["resolvable", true],
  ["blocked", false],
] as const) {
  test(`a page whose subdomains are ${name} resumes ${isMarked ? "with" : "without"} priority after a restart`, async () => {
    const link = new URL(await cluster.createCallLink(0, name));
    link.hostname = `${name}.localhost`;
    const page = await openPage(browser, link.href, { ignoreHTTPSErrors: true });
    const messageTypes: (string | undefined)[] = [];
    page.on("websocket", (socket) => {
      if (!socket.url().includes("/v1/device")) return;
      socket.on("framereceived", ({ payload }) => {
        messageTypes.push(...fromBinary(ServerFrameSchema, Buffer.from(payload)).messages.map(({ body }) => body.case));
      });
    });
    await joinCall(page, name);
    messageTypes.length = 0;
    await restartServer();
    await waitUntil("a snapshot", 10_000, () => messageTypes.includes("snapshot"));
    assert.ok(!messageTypes.includes("membershipEnded"), "the page lost its membership");
    assert.equal((await fetchMarkedConnectionCount()) > 0, isMarked);
    await page.getByRole("button", { name: "Hang up" }).click();
    await page.getByText("You hung up.").waitFor();
    await page.close();
  });
}
