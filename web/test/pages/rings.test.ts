// Rings from the Moderate dialog, as the callee's list of rooms shows them.

import { test } from "node:test";
import { createServices } from "@rollcall/client";
import type { Page } from "playwright-core";
import { joinCall } from "../support/browser.js";
import { confirmAction, findRow, pressVisible, startHallSuite } from "../support/hall.js";
import { changeLink } from "../support/test-room.js";

const { cluster, createVisitors } = await startHallSuite();

async function ringUser(caller: Page, userId: string): Promise<void> {
  await pressVisible(caller, "Moderate");
  await caller.getByLabel("Ring for a minute").check();
  await caller.getByLabel("User to invite").fill(userId);
  await pressVisible(caller, "Invite");
}

test("rings in one room", async (context) => {
  const visitors = createVisitors(context);
  const roomId = cluster.description.room_id;
  const createRoomClient = async (serverIndex: number, user: string) =>
    createServices({
      serverUrl: cluster.getServer(serverIndex).url,
      token: await cluster.issueToken(serverIndex, user),
    }).rooms;
  const owner = await createRoomClient(0, "alice");
  await (await createRoomClient(1, "farid")).joinRoom({ roomId });
  await (await createRoomClient(2, "emi")).joinRoom({ roomId });
  await owner.setPowerLevel({ roomId, userId: "@emi:server2.test", level: 50n });
  const [alice, emi, farid] = await Promise.all([
    visitors.openLink(changeLink(await cluster.createCallLink(0, "alice"), { room: roomId })),
    visitors.openAccount(2, "Emi Tanaka", roomId),
    visitors.openAccount(1, "Farid Haddad"),
  ]);
  const answer = farid.getByRole("button", { name: "Answer" });

  await context.test("a member is rung", async () => {
    await joinCall(alice, "Alice");
    await ringUser(alice, "@farid:server1.test");
    await answer.waitFor();
  });

  await context.test("the end of the call stops the ring", async () => {
    await pressVisible(alice, "End call for everyone");
    await confirmAction(alice, "End call");
    await answer.waitFor({ state: "hidden" });
  });

  await context.test("a ban of the caller stops the ring", async () => {
    await ringUser(emi, "@farid:server1.test");
    await answer.waitFor();
    await owner.banUser({ roomId, userId: "@emi:server2.test" });
    await answer.waitFor({ state: "hidden" });
  });

  await context.test("a banned user is not rung", async () => {
    await ringUser(alice, "@emi:server2.test");
    await alice
      .getByRole("alert")
      .getByText(/refused this: .*ban/)
      .waitFor();
    await pressVisible(alice, "Close");
  });

  await context.test("a browser with a slow clock rings", async () => {
    await alice.clock.setSystemTime(Date.now() - 600_000);
    await ringUser(alice, "@gus:server1.test");
    const gus = await visitors.openAccount(1, "Gus");
    await findRow(gus, "My rooms", "is calling you").waitFor();
    await pressVisible(alice, "Close");
  });

  await context.test("a ring for a server that is down is reported", async () => {
    cluster.killServer(1);
    await ringUser(alice, "@farid:server1.test");
    await alice.getByText("Could not ring @farid:server1.test").waitFor();
  });
});
