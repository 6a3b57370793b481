// Requests for identities, against a scripted server in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { joinCall } from "../support/scripted-server.js";
import { waitUntil } from "../support/wait.js";

test("concurrent fetches request each identity once", async () => {
  const { call, socket } = await joinCall();
  const members = Array.from({ length: 50 }, (_, index) => ({
    handle: index + 2,
    userId: `@peer${index}:b`,
    deviceId: "device",
    publicKey: new Uint8Array(32),
  }));
  socket.deliver({ case: "delta", value: { members } });
  await waitUntil("the roster", 5_000, () => call.getRoster().length > members.length);
  const fetches = Promise.allSettled(call.getRoster().map(({ id }) => call.fetchIdentityKey(id)));
  const listRequests = () =>
    socket.messages.flatMap(({ body }) => (body.case === "identityRequest" ? [body.value.members] : []));
  for (const index of [0, 1]) {
    const handles = await waitUntil("a request", 5_000, () => listRequests()[index]);
    socket.deliver({ case: "identities", value: { identities: handles.map((handle) => ({ handle })) } });
  }
  assert.equal(listRequests().flat().length, members.length + 1);
  await fetches;
  call.close();
});
