// Both pages as a site deploys them: over HTTPS, behind deploy/haproxy.cfg, on three nodes, with OIDC tokens.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { dirname, join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { APIRequestContext } from "playwright-core";
import {
  findExecutable,
  findMember,
  joinCall,
  launchBrowser,
  openPage,
  pageProblems,
  pressButton,
  sendMessage,
  waitForStatus,
} from "../support/browser.js";
import { Cluster, type NodeDescription, repositoryRoot } from "../support/cluster.js";
import { IdentityProvider } from "../support/identity-provider.js";
import { changeLink } from "../support/test-room.js";
import { waitUntil } from "../support/wait.js";

async function reservePort(): Promise<number> {
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const { port } = listener.address() as AddressInfo;
  await once(listener.close(), "close");
  return port;
}

/** Returns the URL of the load balancer. The server has no peer, so nothing uses its federation port. */
async function startLoadBalancer(context: TestContext, nodes: NodeDescription[], directory: string): Promise<string> {
  const address = `127.0.0.1:${await reservePort()}`;
  const recipe = (await readFile(join(repositoryRoot, "deploy/haproxy.cfg"), "utf8"))
    .replace("bind :8443", `bind ${address}`)
    .replace("bind :8448", `bind unix@${join(directory, "federation.socket")}`)
    .replace(/10\.0\.0\.(\d):\d+/g, (_, number: string) => new URL(nodes[Number(number) - 1]?.url ?? "").host);
  const path = join(directory, "haproxy.cfg");
  await writeFile(path, recipe);
  const child = spawn(findExecutable("HAPROXY", "haproxy"), ["-db", "-n", "200", "-f", path], { stdio: "ignore" });
  context.after(() => child.kill());
  return `https://${address}`;
}

async function findLeader(requests: APIRequestContext, nodes: NodeDescription[], token: string) {
  for (const node of nodes) {
    const metrics = await requests.get(`${node.url}/metrics`, { headers: { Authorization: `Bearer ${token}` } });
    if (/^rollcall_node_leader 1$/m.test(await metrics.text())) return node;
  }
  return undefined;
}

async function verifyLeaderLoss(context: TestContext, signal: "SIGKILL" | "SIGSTOP"): Promise<void> {
  const [cluster, browser, provider] = await Promise.all([
    Cluster.start({ hasTls: true, serverCount: 1, nodeCount: 3 }),
    launchBrowser(["--ignore-certificate-errors"]), // The cluster has a certificate authority of its own.
    IdentityProvider.start(),
  ]);
  const server = cluster.getServer(0);
  const nodes = [server, ...(server.other_nodes ?? [])];
  context.after(async () => {
    await browser.close();
    provider.stop();
    if (signal === "SIGSTOP") for (const { pid } of nodes) process.kill(pid, "SIGCONT");
    await cluster.stop();
  });
  const requests = (await browser.newContext({ ignoreHTTPSErrors: true })).request;
  const waitUntilReady = (url: string) =>
    waitUntil(`${url} is ready`, 30_000, async () =>
      (await requests.get(`${url}/readyz`).catch(() => undefined))?.ok(),
    );
  for (const node of nodes) {
    const settings = (await readFile(node.config_file, "utf8"))
      .replace(/^device_url = .*/m, "") // Browsers know only the load balancer.
      .replace("issuer = ''", `issuer = '${provider.issuer}'`)
      .replace("audience = ''", `audience = '${provider.audience}'`);
    await writeFile(node.config_file, settings);
    await cluster.restartNode(node);
    for (const { url } of nodes) await waitUntilReady(url);
  }
  const url = await startLoadBalancer(context, nodes, dirname(server.config_file));
  await waitUntilReady(url);

  const openLink = async (link: string) => {
    const page = await openPage(browser, link.replace(server.url, url));
    page.setDefaultTimeout(20_000);
    return page;
  };
  const addMember = async (user: string) => {
    const page = await openLink(changeLink(server.call_page_url, { token: provider.issueToken(user) }));
    await joinCall(page, user);
    return page;
  };
  const [alice, bob, carol] = [await addMember("alice"), await addMember("bob"), await addMember("carol")];
  const view = await openLink(server.federation_view_url);
  await view.locator("#nodes").getByText("Leader").waitFor();
  const leader = await waitUntil("a leader", 10_000, () => findLeader(requests, nodes, server.admin_token));

  process.kill(leader.pid, signal);
  await sleep(2_000); // HAProxy's check fails. A browser does not repeat the load of a page.
  const dave = await addMember("dave");
  for (const page of [alice, bob, carol])
    await findMember(page, "@dave:").getByText("Decrypts").waitFor({ timeout: 10_000 });
  await findMember(dave, "@carol:").getByText("Decrypts").waitFor();
  await sendMessage(carol, "still here");
  await dave.locator(".message", { hasText: /still here$/ }).waitFor();
  await pressButton(carol, "Hang up");
  await waitForStatus(carol, "Left", 3_000);
  await findMember(alice, "@carol:").waitFor({ state: "detached" });

  // Requests leave the browser's HTTP/2 connection to a hung node, which its own ping would end after 20 s.
  const timeout = 10_000;
  await view.locator("#nodes").getByText("Unreachable").waitFor({ timeout });
  await view.locator("#nodes").getByText("Leader").waitFor();
  await pressButton(alice, "Moderate");
  await alice.locator("#departures li", { hasText: "@carol:" }).getByRole("button").press("Enter", { timeout });
  await pressButton(alice, "Ban");
  await alice.locator("#bans").getByText("@carol:").waitFor();
  await dave.getByRole("textbox", { name: "Message" }).fill("a draft");
  await dave.reload();
  await waitForStatus(dave, "Connected", 10_000);
  assert.equal(await dave.getByRole("textbox", { name: "Message" }).inputValue(), "a draft");
  assert.deepEqual(pageProblems, []);
}

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  test(`the pages outlast a ${signal} of the leader behind HAProxy, over HTTPS and with OIDC tokens`, (context) =>
    verifyLeaderLoss(context, signal));
}
