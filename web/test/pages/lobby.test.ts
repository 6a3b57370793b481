// The page before the join.

import assert from "node:assert/strict";
import { test } from "node:test";
import { joinCall } from "../support/browser.js";
import { startPageSuite } from "../support/page-suite.js";

const { createRoom } = await startPageSuite();

test("the lobby counts the members, and names them only by the room's setting", async (context) => {
  const room = await createRoom(context);
  const { service, roomId } = room;
  const page = await room.openLink(await room.createLink(2, "visitor"));
  await page.getByText("Nobody is in the call yet.").waitFor();
  await room.addMember(1, "bob");
  await page.getByText("1 in the call.").waitFor();
  await service.setRoomSetting({ roomId, name: "lobby_shows_names", value: "true" });
  await page.getByText("1 in the call: @bob:server1.test.").waitFor();
  assert.deepEqual(await room.listUserIds(), ["@bob:server1.test"]);
  await joinCall(page, "Visitor");
  await page.getByText("you decrypt 1").waitFor();
});
