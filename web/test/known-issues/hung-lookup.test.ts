// An expected failure: see test/known-issues/hung-lookup-delays-a-dial.

import assert from "node:assert/strict";
import { test } from "node:test";
import { second } from "../../src/clock.js";
import { ServerUrls } from "../../src/server-urls.js";
import { Transport } from "../../src/transport.js";
import { createSocketClass, options, VirtualClock } from "../support/scripted-server.js";

test("a browser dials the server's own name within 5 s although the lookup of the mark's subdomain hangs", async (context) => {
  const clock = new VirtualClock();
  const { sockets, WebSocket: socketConstructor } = createSocketClass();
  const probeServer = (url: string) => new Promise<void>((resolve) => url.includes("//mark.") || resolve());
  const ignore = () => undefined;
  const transport = new Transport(
    { ...options, serverUrls: new ServerUrls(options.serverUrl), clock, socketConstructor, probeServer },
    { needsRoster: false, handleConnection: ignore, handleFrame: ignore, handleStatus: ignore, handleSignOut: ignore },
  );
  context.after(() => transport.close());
  await clock.advance(second);
  const socket = sockets.shift() ?? assert.fail("there is no first dial");
  socket.dispatchEvent(new Event("open"));
  socket.deliver({ case: "welcome", value: {} });
  transport.setResumeMark({ text: "mark", isSubdomain: true });
  socket.dispatchEvent(new Event("close"));
  await clock.advance(5 * second);
  assert.ok(sockets.length > 0, "there is no redial");
  assert.ok(
    sockets.some(({ url }) => !url.includes("//mark.")),
    "every dial of the first 5 s waits for the lookup",
  );
});
