// Runs livekit-frames.test.ts with Firefox as the listener. Firefox gathers no loopback candidate, so that runs in a
// network namespace whose other interface leads nowhere.

import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { buildLiveKit } from "../support/livekit.js";

const address = "10.9.9.1";
const setup = `ip link set lo up && ip link add media0 type veth peer name media1 && ip link set media0 up &&
  ip link set media1 up && ip address add ${address}/24 dev media0 && ip route add default dev media0`;
const skip = spawnSync("unshare", ["--net", "sh", "-c", setup]).status !== 0 && "it needs unshare, ip and root";

test("Firefox plays only the frames that it has decrypted", { skip }, async () => {
  await buildLiveKit();
  const path = new URL("livekit-frames.test.ts", import.meta.url).pathname;
  const command = ["sh", "-c", `${setup} && exec "$@"`, "sh", process.execPath, "--import", "tsx", path];
  const env = { ...process.env, NODE_TEST_CONTEXT: undefined, FIREFOX_MEDIA_ADDRESS: address };
  const child = spawn("unshare", ["--net", ...command], { env, stdio: ["ignore", "pipe", "inherit"] });
  let output = "";
  child.stdout.on("data", (chunk) => (output += String(chunk)));
  const [exitCode] = (await once(child, "close")) as [number];
  assert.equal(exitCode, 0, output);
});
