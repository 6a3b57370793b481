// Bundles pages/ into the directory that the server embeds.

import { rm } from "node:fs/promises";
import { build, type Plugin } from "esbuild";
import { version as liveKitVersion } from "livekit-client";

const outputDirectory = "../internal/pages/static";

await rm(outputDirectory, { recursive: true, force: true });
const options = { outdir: outputDirectory, bundle: true, minify: true, format: "esm", target: "es2023" } as const;
// No file links against another's minified names, because an upgrade can replace the server between two requests.
const liveKitName = `livekit-client-${liveKitVersion}`;
await build({ ...options, entryPoints: [{ in: "livekit-client", out: liveKitName }] });
/** Takes livekit-client from where pages/call/media/livekit-library.ts has put it. */
const loadedLiveKit: Plugin = {
  name: "loaded-livekit",
  setup(builder) {
    builder.onResolve({ filter: /^livekit-client$/ }, ({ path }) => ({ path, namespace: "loaded" }));
    builder.onLoad({ filter: /./, namespace: "loaded" }, () => ({ contents: "module.exports = liveKitClient" }));
  },
};
await build({
  ...options,
  entryPoints: [{ in: "pages/call/main.ts", out: "call" }],
  define: { liveKitFileName: JSON.stringify(`${liveKitName}.js`) },
  plugins: [loadedLiveKit],
});
await build({
  ...options,
  entryPoints: [
    { in: "src/transform-worker.ts", out: "transform-worker" },
    { in: "pages/call/media/capture-worklet.ts", out: "capture-worklet" },
    { in: "pages/call/media/outdated-page.ts", out: "call-sfu" },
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
