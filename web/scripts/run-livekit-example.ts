// Serves examples/livekit beside three servers, LiveKit and its gateway, until it is interrupted.

import { readFile } from "node:fs/promises";
import { Cluster } from "../test/support/cluster.js";
import { LiveKitSfu } from "../test/support/livekit.js";
import { serveScript } from "../test/support/site.js";

const interruption = new Promise((resolve) => process.on("SIGINT", resolve).on("SIGTERM", resolve));
console.log("Building Rollcall and LiveKit, which takes a few minutes the first time.");
const cluster = await Cluster.start();
const sfu = await LiveKitSfu.start(cluster).catch(async (error: unknown) => {
  await cluster.stop();
  throw error;
});
const site = await serveScript(new URL("../examples/livekit/main.js", import.meta.url));
site.files.set("", await readFile(new URL("../examples/livekit/index.html", import.meta.url), "utf8"));

const { servers } = cluster.description;
const roomId = await sfu.createRoom(...servers.slice(1).map((server) => server.user_id));
console.log(
  "Open each link in a tab of its own. Use headphones, or turn off the microphones. Ctrl-C stops everything.",
);
for (const { url: serverUrl, token, user_id } of servers) {
  console.log(`\n${user_id}\n${site.url}#${new URLSearchParams({ serverUrl, token, roomId }).toString()}`);
}
await interruption;
site.close();
await sfu.stop();
await cluster.stop();
