import assert from "node:assert/strict";
import { after, type TestContext } from "node:test";
import type { JoinRule } from "@rollcall/client";
import { launchBrowser, pageProblems } from "./browser.js";
import { Cluster } from "./cluster.js";
import { TestRoom } from "./test-room.js";

/** Starts a cluster and a browser that last until the end of the test file. */
export async function startPageSuite(serverCount = 3) {
  const [cluster, browser] = await Promise.all([Cluster.start({ serverCount }), launchBrowser()]);
  after(async () => {
    await browser.close();
    await cluster.stop();
  });
  const createRoom = async (context: TestContext, joinRule?: JoinRule) => {
    const room = await TestRoom.create(cluster, browser, joinRule);
    context.after(async () => {
      await room.closePages();
      assert.deepEqual(pageProblems.splice(0), []);
    });
    return room;
  };
  return { cluster, createRoom };
}
