// Installs the output of `npm pack` outside the checkout, and runs the example of the documentation.

import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Cluster, repositoryRoot, runCommand } from "../support/cluster.js";

test("the packed SDK type-checks and runs the documented example", async (context) => {
  const cwd = await mkdtemp(join(tmpdir(), "rollcall-package-"));
  context.after(() => rm(cwd, { recursive: true }));
  const cluster = await Cluster.start();
  context.after(() => cluster.stop());

  const packageDirectory = join(repositoryRoot, "web");
  const { stdout: archiveName } = await runCommand("npm", ["pack", "--silent", "--pack-destination", cwd], {
    cwd: packageDirectory,
  });
  await writeFile(join(cwd, "package.json"), "{}");
  await runCommand(
    "npm",
    ["install", "--no-audit", `./${archiveName.trim()}`, "ws@8", "@types/ws@8", "@types/node@20"],
    { cwd },
  );

  const manual = await readFile(join(repositoryRoot, "docs/developer-guide.md"), "utf8");
  const [, example = "", expectedOutput] = /```js\n(.*?)```.*?```text\n(.*?)```/s.exec(manual) ?? [];
  await writeFile(join(cwd, "example.mjs"), example);
  await writeFile(join(cwd, "cluster.json"), JSON.stringify(cluster.description));
  // The timeout also catches a timer or socket that keeps the process alive after the hang-up.
  const { stdout } = await runCommand(process.execPath, ["example.mjs"], { cwd, timeout: 30_000 });
  assert.equal(stdout, expectedOutput);

  const flags = [
    "--noEmit",
    "--strict",
    "--noImplicitAny",
    "false",
    "--checkJs",
    "--module",
    "nodenext",
    "--target",
    "es2023",
  ];
  await runCommand(join(packageDirectory, "node_modules/.bin/tsc"), [...flags, "example.mjs"], { cwd });
});
