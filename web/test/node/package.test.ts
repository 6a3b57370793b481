// Installs the SDK outside the checkout with the guide's commands, and compiles and runs the manual's code against it.

import assert from "node:assert/strict";
import { cp, mkdir, mkdtemp, rm, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { Cluster, repositoryRoot, runCommand } from "../support/cluster.js";
import { findSnippet, listSnippets, readManual } from "../support/manual.js";

const pnpmVersion = "12.32.0";
const modulesDirectory = join(repositoryRoot, "web/node_modules");

/** What the snippets expect of the application around them. */
const applicationDeclarations = `
declare const client: import("@rollcall/client").Client, call: import("@rollcall/client").Call;
declare const services: import("@rollcall/client").Services;
declare const roomId: string, userId: string, serverUrl: string, token: string, track: number;
declare const cameraTrack: MediaStreamTrack, worker: Worker, vote: Uint8Array;
declare const senderIds: Map<string, import("@rollcall/client").MembershipId>;
declare function show(...values: unknown[]): void;
declare function showError(error: unknown): void;
declare function render(rooms: readonly import("@rollcall/client").MyRoom[]): void;
`;

const directory = await mkdtemp(join(tmpdir(), "rollcall-package-"));
const repository = join(directory, "repository");
const [cluster] = await Promise.all([Cluster.start(), publishWorkingTree()]);
after(async () => {
  await cluster.stop();
  await rm(directory, { recursive: true });
});

async function runShell(script: string, cwd: string, environment: NodeJS.ProcessEnv = {}): Promise<string> {
  const env = { ...process.env, npm_config_audit: "false", npm_config_prefer_offline: "true", ...environment };
  return (await runCommand("sh", ["-ec", script], { cwd, env })).stdout;
}

/** Commits the SDK's files to a new git repository, so that no command changes the checkout. */
async function publishWorkingTree(): Promise<void> {
  const paths = await runShell("git ls-files --cached --others --exclude-standard web LICENSE", repositoryRoot);
  for (const path of paths.trim().split("\n")) await cp(join(repositoryRoot, path), join(repository, path));
  const identity = "-c user.name=Test -c user.email=test@example.test";
  await runShell(`git init --quiet && git add --all && git ${identity} commit --quiet --message SDK`, repository);
}

/** Runs `source` with the cluster's description, and returns its output. */
async function runProgram(cwd: string, name: string, source: string): Promise<string> {
  await writeFile(join(cwd, name), source);
  await writeFile(join(cwd, "cluster.json"), JSON.stringify(cluster.description));
  // The timeout also catches a timer or socket that keeps the process alive after the hang-up.
  return (await runCommand(process.execPath, [name], { cwd, timeout: 30_000 })).stdout;
}

/** Two calls under one device ID would replace each other. */
let lastExampleRun: Promise<unknown> = Promise.resolve();

async function verifyFirstExample(cwd: string): Promise<void> {
  const run = lastExampleRun.then(() => runProgram(cwd, "example.mjs", findSnippet("js", "new Client")));
  lastExampleRun = run.catch(() => undefined);
  assert.equal(await run, findSnippet("text", "says"));
}

async function checkTypes(cwd: string, ...flags: string[]): Promise<void> {
  const commonFlags = ["--noEmit", "--strict", "--module", "nodenext", "--target", "es2023"];
  await runCommand(join(modulesDirectory, ".bin/tsc"), [...commonFlags, ...flags], { cwd }).catch((error: unknown) =>
    assert.fail(`tsc has failed: ${(error as { stdout: string }).stdout}`),
  );
}

describe("the SDK, installed as the guide says", { concurrency: true }, () => {
  test("from a git URL, it runs the first example", async () => {
    const [cwd, toolDirectory] = [join(directory, "git-app"), join(directory, "pnpm")];
    await mkdir(cwd);
    await runShell(`npm install --ignore-scripts --prefix "${toolDirectory}" pnpm@${pnpmVersion}`, cwd);
    await runShell(findSnippet("sh", "pnpm add"), cwd, {
      GIT_URL: `file://${repository}`,
      PATH: `${toolDirectory}/node_modules/.bin:${process.env.PATH ?? ""}`,
      XDG_DATA_HOME: toolDirectory,
      XDG_CACHE_HOME: toolDirectory,
    });
    await verifyFirstExample(cwd);
  });

  test("from a tarball", { concurrency: false }, async (context) => {
    const cwd = join(directory, "app");
    // The block's other commands start the servers.
    const [packing = ""] = findSnippet("sh", "npm pack").split("make build");
    const [, installation = ""] = /run `(cd \/tmp\/app && npm install .*?)`/.exec(readManual()) ?? [];
    await runShell(`${packing}${installation}`.replaceAll("/tmp/app", cwd), repository);
    await symlink(join(modulesDirectory, "@types"), join(cwd, "node_modules/@types"));
    await symlink(join(modulesDirectory, "livekit-client"), join(cwd, "node_modules/livekit-client"));

    await context.test("it runs and type-checks the first example", async () => {
      await verifyFirstExample(cwd);
      await checkTypes(cwd, "--noImplicitAny", "false", "--checkJs", "example.mjs");
    });

    await context.test("each TypeScript snippet of the manual compiles", async () => {
      const paths = (await runShell("git ls-files '*.md' ':!journal'", repositoryRoot)).trim().split("\n");
      const snippets = paths.flatMap((path) => listSnippets("ts", path));
      assert.ok(snippets.length >= 9);
      await writeFile(join(cwd, "application.d.ts"), applicationDeclarations);
      for (const [index, code] of snippets.entries()) await writeFile(join(cwd, `snippet${index}.mts`), code);
      const names = snippets.map((_, index) => `snippet${index}.mts`);
      await checkTypes(cwd, "--skipLibCheck", "application.d.ts", ...names);
    });

    await context.test("the snippet for large calls sends only between the unmute and the mute", async () => {
      const report = 'console.log(await call.encrypt(Uint8Array.of(1)).then(() => "sends", () => "silent"));';
      const source = `
        import { readFileSync } from "node:fs";
        import { Client } from "@rollcall/client";
        import { WebSocket } from "ws";
        const { servers: [{ url, token }], room_id: roomId } = JSON.parse(readFileSync("cluster.json", "utf8"));
        const client = new Client({ serverUrl: url, token, deviceId: "listener", WebSocket });
        ${findSnippet("ts", "prefersSummary").replaceAll("\n", `\n${report}\n`)}
        await call.leave();`;
      assert.equal(await runProgram(cwd, "speaking.mjs", source), "silent\nsilent\nsends\nsilent\n");
    });
  });
});
