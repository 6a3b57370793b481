import assert from "node:assert/strict";
import { test } from "node:test";
import { parseWrite, simulateTab } from "../support/simulated-tab.js";

const serverUrl = "https://a.example";
const endCallPath = "/rollcall.v1.RoomService/EndCall";

for (const [event, userAgent] of [
  ["pagehide", "Chrome/140.0"],
  ["beforeunload", "Firefox/140.0"],
] as const) {
  test(`the Join of a tab that was copied after ${event} supersedes no write of its source`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout"] });
    const { items, sendEvent, loadPage } = simulateTab(context, userAgent);
    let source = await loadPage();
    source.beginWrite(serverUrl, endCallPath);
    sendEvent(event);
    const copiedItems = [...items];
    if (event === "pagehide") source = await loadPage();

    for (const [key, value] of copiedItems) items.set(key, value);
    const copy = await loadPage();
    copy.beginWrite(serverUrl, endCallPath)?.abandon();
    const join = copy.getJoinEpoch(serverUrl);
    const endCall = parseWrite(source.beginWrite(serverUrl, endCallPath));
    assert.ok(
      join?.clientId !== endCall.clientId || join.epoch <= endCall.epoch,
      "the copy's Join supersedes the later EndCall of its source",
    );
  });
}
