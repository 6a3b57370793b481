// A reload continues the user's stay, and never undoes a moderator's decision.

import assert from "node:assert/strict";
import { test } from "node:test";
import { findUnsavedReceipt } from "@rollcall/client";
import { setTimeout as sleep } from "node:timers/promises";
import { fromBinary } from "@bufbuild/protobuf";
import { ClientFrameSchema, type Join } from "../../src/generated/rollcall/v1/device_pb.js";
import { findMember, waitForStatus } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";
import type { TestRoom } from "../support/test-room.js";
import { waitUntil } from "../support/wait.js";

const { cluster, createRoom } = await startPageSuite();
const userId = "@bob:server1.test";

test("a reload returns to the call if the HTML comes from a node of release 0.4", async (context) => {
  const page = await (await createRoom(context)).addMember(1, "bob");
  await page.route(
    ({ pathname }) => pathname === "/",
    async (route) => {
      const response = await route.fetch();
      const body = await response.text();
      const link = /<a id="return-home".*?<\/a>/.exec(body)?.[0] ?? assert.fail("the link is missing");
      await route.fulfill({ response, body: body.replace(link, "") });
    },
  );
  await page.reload();
  await page.getByRole("button", { name: "Hang up" }).waitFor();
});

const decisions = {
  "the removal of the device": async ({ service, roomId }: TestRoom) => {
    const { entries } = await service.getRoster({ roomId });
    const deviceId = entries[0]?.deviceId ?? "";
    return () => service.removeFromCall({ roomId, userId, deviceId });
  },
  "the end of the call": ({ service, roomId }: TestRoom) => Promise.resolve(() => service.endCall({ roomId })),
};

for (const [name, prepareRequest] of Object.entries(decisions)) {
  test(`a reload does not undo ${name} that a paused server has yet to report`, async (context) => {
    const room = await createRoom(context);
    const page = await room.addMember(1, "bob");
    await waitUntil("server 0 has the member", 5_000, async () => (await room.listUserIds()).includes(userId));
    const sendRequest = await prepareRequest(room);
    const { pid } = cluster.getServer(1);
    process.kill(pid, "SIGSTOP");
    let reload: Promise<unknown>;
    try {
      // The paused server is one of two mirrors.
      await assert.rejects(sendRequest(), (error) => findUnsavedReceipt(error) !== undefined);
      const unloading = page.waitForRequest((request) => request.isNavigationRequest());
      reload = page.reload();
      await unloading;
    } finally {
      process.kill(pid, "SIGCONT");
    }
    await reload;
    // A page that had noticed the pause before it unloaded does not try to return.
    await page.getByText(/A moderator (removed you from|ended) the call|You left the call when/).waitFor();
    await sleep(1_000);
    assert.deepEqual(await room.listUserIds(), []);
  });
}

test("a second reload during the first one's join returns to the call", async (context) => {
  const room = await createRoom(context);
  const [alice, bob] = [await room.addMember(0, "alice"), await room.addMember(1, "bob")];
  let isReachable = false;
  await bob.routeWebSocket(/\/v1\/device/, (socket) => isReachable && socket.connectToServer());
  await bob.reload();
  await waitForStatus(bob, "Joining", 10_000);
  isReachable = true;
  await bob.reload();
  await waitForStatus(bob, "Connected", 10_000);
  await findMember(alice, "@bob:").getByText("Decrypts").waitFor();
});

test("a reload does not restart a call that is ended while its join waits", async (context) => {
  const room = await createRoom(context);
  const bob = await room.addMember(0, "bob");
  let isReachable = false;
  await bob.routeWebSocket(/\/v1\/device/, (socket) => (isReachable ? socket.connectToServer() : socket.close()));
  await bob.reload();
  await waitForStatus(bob, "Joining", 10_000);
  await waitUntil("the hang-up is recorded", 5_000, async () => (await room.listUserIds()).length === 0);
  await room.service.endCall({ roomId: room.roomId });
  isReachable = true;
  await bob.getByText("A moderator ended the call").waitFor();
  assert.deepEqual(await room.listUserIds(), []);
});

test("the rejoin after a reload has the rejoin context", async (context) => {
  const room = await createRoom(context);
  const bob = await room.addMember(0, "bob");
  const joins: Join[] = [];
  await bob.routeWebSocket(/\/v1\/device/, (socket) => {
    socket.onMessage((payload) => {
      for (const { body } of fromBinary(ClientFrameSchema, Buffer.from(payload)).messages) {
        if (body.case === "join") joins.push(body.value);
      }
      server.send(payload);
    });
    const server = socket.connectToServer();
  });
  await bob.reload();
  await waitForStatus(bob, "Connected", 10_000);
  assert.ok(joins[0]?.isRejoin && joins[0].rejoinContext.length > 0);
});
