import { setTimeout as sleep } from "node:timers/promises";
import type { GoDevices } from "./cluster.js";
import { waitUntil } from "./wait.js";

/** Returns one frame of each idle Go device, under the key that the next joiner will get. */
export async function fetchNextFrames(go: GoDevices, senderCount: number) {
  go.observations.length = 0;
  for (let device = 0; device < senderCount; device++) go.sendCommand("next_frame", device);
  await waitUntil("a frame of each sender", 30_000, () => go.observations.length === senderCount);
  await sleep(1_100);
  return go.observations.map(({ member, text }) => ({ sender: member, hex: text }));
}
