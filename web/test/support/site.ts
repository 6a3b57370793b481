// A site on loopback that runs one script against the SDK, bundled as an application would bundle it.

import { once } from "node:events";
import { readdirSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, join } from "node:path";
import { build, type BuildOptions } from "esbuild";
import { repositoryRoot } from "./cluster.js";

export interface Site {
  readonly url: string;
  /** The contents by file name. A test may remove a file. */
  readonly files: Map<string, string>;
  close(): void;
}

/** `scriptUrl` imports "@rollcall/client", which resolves to the sources in `packageDirectory`. */
export function serveScript(scriptUrl: URL, packageDirectory = join(repositoryRoot, "web")): Promise<Site> {
  const sourceDirectory = join(packageDirectory, "src");
  const workerNames = readdirSync(sourceDirectory).filter((name) => name.endsWith("-worker.ts"));
  return serveBundle({
    entryPoints: [
      { in: scriptUrl.pathname, out: "main" },
      ...workerNames.map((name) => ({ in: join(sourceDirectory, name), out: basename(name, ".ts") })),
    ],
    alias: {
      "@rollcall/client": join(sourceDirectory, "index.ts"),
      "@rollcall/client/livekit": join(sourceDirectory, "livekit.ts"),
    },
  });
}

/** Serves the entry points, of which the page loads "main". */
export async function serveBundle(options: Pick<BuildOptions, "entryPoints" | "alias">): Promise<Site> {
  const { outputFiles } = await build({
    ...options,
    outdir: "site",
    write: false,
    bundle: true,
    format: "esm",
    target: "es2023",
  });
  const files = new Map(outputFiles.map((file) => [basename(file.path), file.text]));
  files.set("", '<!doctype html><link rel="icon" href="data:,"><script type="module" src="main.js"></script>');
  const server = createServer((request, response) => {
    const name = basename(request.url ?? "");
    response.writeHead(files.has(name) ? 200 : 404, { "Content-Type": name ? "text/javascript" : "text/html" });
    response.end(files.get(name));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/`,
    files,
    close: () => server.close().closeAllConnections(),
  };
}
