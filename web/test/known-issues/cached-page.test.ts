import assert from "node:assert/strict";
import { test } from "node:test";
import { parseWrite, simulateTab } from "../support/simulated-tab.js";

const serverUrl = "https://a.example";
const joinRulePath = "/rollcall.v1.RoomService/SetJoinRule";

test("a page from the back-forward cache supersedes the abandoned write of a later page", async (context) => {
  const { sendEvent, loadPage, reloadPage } = simulateTab(context);
  const cached = await loadPage();
  const write = (await reloadPage()).beginWrite(serverUrl, joinRulePath);
  write?.abandon();
  // Chromium sends "pageshow" to the cached page before it sends "pagehide" to the later one.
  sendEvent("pageshow");
  sendEvent("pagehide");

  const abandoned = parseWrite(write);
  const next = parseWrite(cached.beginWrite(serverUrl, joinRulePath));
  assert.ok(
    next.clientId === abandoned.clientId && next.epoch > abandoned.epoch,
    "the cached page's write does not supersede the abandoned one",
  );
});
