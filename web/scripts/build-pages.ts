// Bundles pages/ into the directory that the server embeds.

import { rm } from "node:fs/promises";
import { build } from "esbuild";

const outputDirectory = "../internal/pages/static";

await rm(outputDirectory, { recursive: true, force: true });
const options = { outdir: outputDirectory, bundle: true, minify: true, format: "esm", target: "es2023" } as const;
// LiveKit's client is larger than the rest of the call page, so it is a chunk that loads on demand.
await build({
  ...options,
  entryPoints: [{ in: "pages/call/main.ts", out: "call" }],
  splitting: true,
  chunkNames: "call-[name]",
});
await build({
  ...options,
  entryPoints: [
    { in: "src/transform-worker.ts", out: "transform-worker" },
    { in: "pages/call/media/capture-worklet.ts", out: "capture-worklet" },
    { in: "pages/federation/main.ts", out: "federation" },
    { in: "src/key-worker.ts", out: "key-worker" },
    { in: "src/timer-worker.ts", out: "timer-worker" },
    { in: "pages/call/media/media-worker.ts", out: "media-worker" },
    { in: "pages/call/index.html", out: "index" },
    { in: "pages/federation/index.html", out: "federation" },
    { in: "pages/style.css", out: "style" },
    { in: "pages/icon.svg", out: "icon" },
  ],
  loader: { ".html": "copy", ".svg": "copy" },
});
