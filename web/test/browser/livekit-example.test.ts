// Starts the documented command, and calls from its page to the same application built from `npm pack`.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { copyFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { launchBrowser, saveScreenshot } from "../support/browser.js";
import { repositoryRoot, runCommand } from "../support/cluster.js";
import { loopbackMediaArguments } from "../support/livekit.js";
import { findSnippet } from "../support/manual.js";
import { serveBundle, type Site } from "../support/site.js";
import { waitUntil } from "../support/wait.js";

const packageDirectory = join(repositoryRoot, "web");
const exampleDirectory = join(packageDirectory, "examples/livekit");

/** Returns a script that runs the guide's snippet, and lists the tracks that it shows. */
function formatSnippetPage(): string {
  return `import { Client } from "@rollcall/client";
    const { serverUrl, token, roomId } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
    const client = new Client({ serverUrl, token, deviceId: "snippet" });
    const show = (element, member) => document.body.append(element, \`\${element.localName} of \${member?.userId} \`);
    ${findSnippet("ts", "attachLiveKit")}`;
}

/** Installs the packed SDK in `cwd`, and serves the example from there. */
async function servePackedExample(cwd: string): Promise<Site> {
  const { stdout } = await runCommand("npm", ["pack", "--silent", "--pack-destination", cwd], {
    cwd: packageDirectory,
  });
  const livekitManifest = await readFile(join(packageDirectory, "node_modules/livekit-client/package.json"), "utf8");
  const { version } = JSON.parse(livekitManifest) as { version: string };
  await writeFile(join(cwd, "package.json"), "{}");
  const packages = [`./${stdout.trim()}`, `livekit-client@${version}`];
  await runCommand("npm", ["install", "--no-audit", "--ignore-scripts", "--prefer-offline", ...packages], { cwd });
  await copyFile(join(exampleDirectory, "main.js"), join(cwd, "main.js"));
  await writeFile(join(cwd, "snippet.js"), formatSnippetPage());
  const workerNames = ["key-worker", "livekit-worker", "timer-worker", "transform-worker"];
  const site = await serveBundle({
    entryPoints: [
      { in: join(cwd, "main.js"), out: "main" },
      { in: join(cwd, "snippet.js"), out: "snippet" },
      ...workerNames.map((name) => ({ in: join(cwd, `node_modules/@rollcall/client/dist/${name}.js`), out: name })),
    ],
  });
  site.files.set("", await readFile(join(exampleDirectory, "index.html"), "utf8"));
  return site;
}

async function waitForVideo(page: Page, userId: string): Promise<void> {
  const video = page.locator("figure", { hasText: userId }).locator("video");
  const countFrames = () =>
    video.evaluate((element: HTMLVideoElement) => element.getVideoPlaybackQuality().totalVideoFrames);
  const startCount = await countFrames();
  await waitUntil(`the video of ${userId}`, 30_000, async () => (await countFrames()) >= startCount + 3);
}

test("the example has under 30 lines, and runs from one command and from the packed SDK", async (context) => {
  const source = await readFile(join(exampleDirectory, "main.js"), "utf8");
  assert.ok(source.trimEnd().split("\n").length < 30);

  const cwd = await mkdtemp(join(tmpdir(), "rollcall-example-"));
  context.after(() => rm(cwd, { recursive: true }));
  const browser = await launchBrowser(loopbackMediaArguments);
  context.after(() => browser.close());
  const command = spawn("make", ["--silent", "livekit-example"], {
    cwd: repositoryRoot,
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(async () => command.kill() && (await once(command, "exit")));
  const links: URL[] = [];
  for await (const line of createInterface(command.stdout)) {
    if (line.startsWith("http") && links.push(new URL(line)) === 3) break;
  }
  const [aliceLink, bobLink] = links;
  assert.ok(aliceLink && bobLink, "the command has printed no links");
  const site = await servePackedExample(cwd);
  context.after(() => site.close());

  const problems: string[] = [];
  const openLink = async (link: string, script?: string) => {
    const page = await browser.newPage({ permissions: ["camera", "microphone"] });
    if (script)
      await page.route("**/main.js", (route) => route.fulfill({ contentType: "text/javascript", body: script }));
    page.on("pageerror", (error) => problems.push(String(error.stack)));
    await page.goto(link);
    return page;
  };
  const [alice, bob] = [await openLink(aliceLink.href), await openLink(site.url + bobLink.hash)];
  await Promise.all([waitForVideo(alice, "@bob:"), waitForVideo(bob, "@alice:")]);
  await saveScreenshot(alice, "livekit-example");
  await bob.getByRole("button", { name: "Hang up" }).click();
  await bob.locator("output", { hasText: "ended" }).waitFor();
  await waitUntil("no track of bob", 30_000, async () => (await alice.locator("figure").count()) === 1);

  // The guide's snippet turns on the camera and the microphone, and shows the others.
  const reader = await openLink(site.url + bobLink.hash, site.files.get("snippet.js"));
  await waitForVideo(alice, "@bob:");
  await alice.locator("figure", { hasText: "@bob:" }).locator("audio").waitFor({ state: "attached" });
  for (const kind of ["audio", "video"]) await reader.getByText(`${kind} of @alice:`).waitFor();
  assert.deepEqual(problems, []);
});
