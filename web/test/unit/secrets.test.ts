// No error, and no object that an application may log, shows a token or a resume mark.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { second } from "../../src/clock.js";
import { Client, createServices, type Socket } from "../../src/index.js";
import { createSocketClass, joinCall, options } from "../support/scripted-server.js";

function checkNoSecret(value: unknown): true {
  assert.doesNotMatch(inspect(value, { depth: 10 }), /hidden-value/);
  return true;
}

for (const failure of ["close", "error", "constructor"]) {
  test(`the error after a WebSocket's ${failure} has no resume mark`, async (context) => {
    const { sockets, WebSocket } = createSocketClass();
    const RefusingWebSocket = function (url: string) {
      if (failure === "constructor" && sockets.length > 0) throw new SyntaxError(`${url} is refused`);
      return Reflect.construct(WebSocket, [url]) as Socket;
    } as unknown as typeof WebSocket;
    const { call, clock, socket } = await joinCall({ WebSocket: RefusingWebSocket }, sockets);
    context.after(() => call.close());
    socket.deliver({ case: "resumeMark", value: { text: "hidden-value", isSubdomain: failure === "constructor" } });
    await clock.advance(0);
    for (let count = 0; count < 5; count++) {
      sockets.at(-1)?.dispatchEvent(new Event(failure === "error" ? "error" : "close"));
      await clock.advance(second);
      assert.match(String(call.getState().error), /a\.example/);
      checkNoSecret(call.getState().error);
    }
  });
}

test("a logged client, lobby or call shows no token", async () => {
  const client = new Client({ ...options, token: "hidden-value", WebSocket: createSocketClass().WebSocket });
  const lobby = client.connect();
  const { call } = await joinCall({ token: "hidden-value" });
  for (const closed of [lobby, call]) closed.close();
  checkNoSecret([client, lobby, call]);
});

test("the refusal of a token or a URL does not quote its secret", async () => {
  await assert.rejects(createServices({ ...options, token: "hidden-value\nx" }).rooms.getRoom({}), checkNoSecret);
  for (const serverUrl of ["http://user:hidden-value@a.example", "a.example?token=hidden-value"]) {
    assert.throws(() => createServices({ ...options, serverUrl }), checkNoSecret);
  }
});
