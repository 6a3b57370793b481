// `createServices` against local HTTP servers that hang or fail.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Code, ConnectError } from "@connectrpc/connect";
import { createServices, SignedOutError, watchKnocks } from "../../src/index.js";

type Handler = (response: ServerResponse) => void;

const emptyMessage = new Uint8Array(5);
const streamHeaders = { "Content-Type": "application/connect+proto" };
const keepAliveHeaders = { ...streamHeaders, "Rollcall-Keep-Alive-Ms": "1000" };
const hang: Handler = () => undefined;
const answer: Handler = (response) => response.writeHead(200, { "Content-Type": "application/proto" }).end();

async function startNode(context: TestContext, handler: Handler): Promise<string> {
  const server = createServer((_, response) => handler(response)).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Passes only RPCs to `handler`. The SDK also sends probes beside a request that has waited for 0.5 s. */
function answerProbes(handler: Handler): Handler {
  return (response) => (response.req.method === "HEAD" ? answer : handler)(response);
}

const startRpcNode = (context: TestContext, handler: Handler) => startNode(context, answerProbes(handler));

/** Without an answer to its probes, no request moves to the node by itself. */
const answerWithoutProbes: Handler = (response) => (response.req.method === "HEAD" ? hang : answer)(response);

/** Returns the clients of a server whose first node has `handler`, and whose second answers unary requests. */
async function startServer(context: TestContext, handler: Handler, fallbackHandler = answerWithoutProbes) {
  const [serverUrl, fallbackUrl] = [await startNode(context, handler), await startNode(context, fallbackHandler)];
  return createServices({ serverUrl, fallbackUrls: [fallbackUrl], token: "token" });
}

async function readToEnd(stream: AsyncIterable<unknown>): Promise<void> {
  for await (const response of stream) assert.ok(response);
}

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc") as () => void;

describe("createServices", { concurrency: true }, () => {
  test("leaves a node on which a request timed out", async (context) => {
    const { rooms } = await startServer(context, hang);
    await assert.rejects(rooms.getRoster({}, { timeoutMs: 200 }), { code: Code.DeadlineExceeded });
    await rooms.getRoster({}, { timeoutMs: 5_000 });
  });

  test("leaves a node on which a request without a timeout still waits", async (context) => {
    const { rooms } = await startServer(context, hang);
    rooms.getRoster({}).catch(() => undefined);
    await sleep(4_000);
    await rooms.getRoster({}, { timeoutMs: 5_000 });
  });

  test("moves a read away from a hung node", async (context) => {
    const { rooms } = await startServer(context, hang, answer);
    await rooms.getRoster({}, { timeoutMs: 7_000 });
  });

  const beginAnswer: Handler = (response) =>
    response.writeHead(200, { "Content-Type": "application/proto" }).flushHeaders();
  for (const [name, handler] of Object.entries({ before: hang, after: beginAnswer })) {
    test(
      `fails a request without a timeout if its node hangs ${name} the headers`,
      { timeout: 20_000 },
      async (context) => {
        const { rooms } = await startServer(context, (response) =>
          (response.req.method === "HEAD" ? hang : handler)(response),
        );
        await assert.rejects(rooms.getRoster({}), { code: Code.Unavailable });
        await rooms.getRoster({}, { timeoutMs: 5_000 });
      },
    );
  }

  test("does not fail a large request behind which the probes wait", async (context) => {
    const { admin } = await startServer(context, (response) => {
      if (response.req.method !== "HEAD") setTimeout(answer, 10_000, response);
    });
    await admin.publishDirectory({ directory: new Uint8Array(200 << 10) });
  });

  const interrupt =
    (status: number, contentType: string, body: string): Handler =>
    (response) =>
      response.writeHead(status, { "Content-Type": contentType }).write(body, () => response.socket?.end());
  for (const [name, handler] of Object.entries<Handler>({
    "before the headers": (response) => response.destroy(),
    "in a message": interrupt(200, "application/proto", "\n"),
    "in an error": interrupt(404, "application/json", "{"),
  })) {
    test(`fails as Unavailable if the connection ends ${name}, and leaves its node`, async (context) => {
      const { rooms } = await startServer(context, handler);
      await assert.rejects(rooms.getRoster({}), { code: Code.Unavailable });
      await rooms.getRoster({});
    });
  }

  for (const [name, handler] of Object.entries<Handler>({
    "loses its connection": interrupt(200, streamHeaders["Content-Type"], "\0\0\0\0\0"),
    "ends after a message": (response) => response.writeHead(200, streamHeaders).end(emptyMessage),
    "ends in its last envelope": (response) => response.writeHead(200, streamHeaders).end("\x02\0\0\0\x02{"),
  })) {
    test(`fails as Unavailable if a stream ${name}`, async (context) => {
      const { admin } = await startServer(context, handler);
      await assert.rejects(readToEnd(admin.createBackup({})), { code: Code.Unavailable });
    });
  }

  test("reads a complete stream without an error", async (context) => {
    const { admin } = await startServer(context, (response) =>
      response.writeHead(200, streamHeaders).end("\0\0\0\0\0\x02\0\0\0\x02{}"),
    );
    await readToEnd(admin.createBackup({}));
  });

  test("keeps a slow request without a timeout while its node answers probes", async (context) => {
    const { rooms } = await startServer(context, (response) => {
      setTimeout(answer, response.req.method === "HEAD" ? 0 : 10_000, response);
    });
    await rooms.getRoster({});
  });

  test("ends and closes a silent stream after a garbage collection", { timeout: 20_000 }, async (context) => {
    let closed: Promise<unknown> | undefined;
    const { admin } = await startServer(context, (response) => {
      closed = once(response, "close");
      response.writeHead(200, keepAliveHeaders).write(emptyMessage);
    });
    const stream = admin.watchRosters({})[Symbol.asyncIterator]();
    await stream.next();
    await sleep(100);
    collectGarbage();
    await assert.rejects(stream.next(), { code: Code.Unavailable });
    await closed;
  });

  test("times out in a response's body after a garbage collection", { timeout: 20_000 }, async (context) => {
    const { rooms } = await startServer(context, beginAnswer);
    setTimeout(collectGarbage, 1_000);
    await assert.rejects(rooms.getRoster({}, { timeoutMs: 2_000 }), { code: Code.DeadlineExceeded });
  });

  test("leaves a node after status 502, but not after a refusal", async (context) => {
    const statuses = [403, 502];
    const { rooms } = await startServer(
      context,
      answerProbes((response) => response.writeHead(statuses.shift() ?? 500).end()),
    );
    await assert.rejects(rooms.getRoster({}), { code: Code.PermissionDenied });
    await assert.rejects(rooms.getRoster({}), { code: Code.Unavailable });
    await rooms.getRoster({});
  });

  const silentHandlers: Record<string, Handler> = {
    "before its headers": hang,
    "after a response": (response) => response.writeHead(200, keepAliveHeaders).write(emptyMessage),
  };
  for (const [name, handler] of Object.entries(silentHandlers)) {
    test(`ends a stream that is silent ${name}, and leaves its node`, async (context) => {
      const { rooms, admin } = await startServer(context, handler);
      await assert.rejects(readToEnd(admin.watchRosters({}, { timeoutMs: 9_000 })), { code: Code.Unavailable });
      await rooms.getRoster({}, { timeoutMs: 5_000 });
    });
  }

  test("ends a stream that has no keep-alives", async (context) => {
    const { admin } = await startServer(context, (response) => {
      response.writeHead(200, streamHeaders).write(emptyMessage);
    });
    await assert.rejects(readToEnd(admin.watchRosters({}, { timeoutMs: 6_000 })), /not even a keep-alive/);
  });

  test("keeps a stream whose response arrives slowly", async (context) => {
    const { admin } = await startServer(context, (response) => {
      response.writeHead(200, keepAliveHeaders).flushHeaders();
      const timer = setInterval(() => response.write(Uint8Array.of(0)), 800);
      response.on("close", () => clearInterval(timer));
    });
    assert.equal((await admin.watchRosters({})[Symbol.asyncIterator]().next()).done, false);
  });
});

test("raises the epoch of later writes after one with an unknown result", async (context) => {
  const queries: URLSearchParams[] = [];
  const createHandler =
    (status: number): Handler =>
    (response) =>
      response.writeHead(status).end();
  const disconnect: Handler = (response) => response.destroy();
  const handlers = [answer, createHandler(403), disconnect, createHandler(504), answer];
  const serverUrl = await startRpcNode(context, (response) => {
    queries.push(new URLSearchParams(response.req.url?.split("?")[1]));
    handlers.shift()?.(response);
  });
  while (handlers.length > 0) {
    const { rooms } = createServices({ serverUrl, token: "token" });
    await rooms.banUser({}).catch(() => undefined);
  }
  const epochs = queries.map((query) => query.get("epoch"));
  assert.deepEqual(epochs, ["0", "0", "0", "1", "2"]);
  assert.equal(new Set(queries.map((query) => query.get("client"))).size, 1);
  assert.equal(new Set(queries.map((query) => query.get("request"))).size, queries.length);
});

test("replaces its client ID at a server where another party has raised its epoch, once for each write", async (context) => {
  const clientIds: (string | null)[] = [];
  let refusalCount = 0;
  const handleWrite: Handler = (response) => {
    clientIds.push(new URLSearchParams(response.req.url?.split("?")[1]).get("client"));
    if (refusalCount-- > 0) response.writeHead(503, { "Rollcall-Stale-Epoch": "1" }).end();
    else answer(response);
  };
  const blocked = createServices({ serverUrl: await startRpcNode(context, handleWrite), token: "token" });
  const other = createServices({ serverUrl: await startRpcNode(context, handleWrite), token: "token" });
  refusalCount = 1;
  for (const services of [blocked, blocked, other]) await services.rooms.banUser({});
  const [originalId, replacementId] = clientIds;
  assert.notEqual(originalId, replacementId);
  assert.deepEqual(clientIds, [originalId, replacementId, replacementId, originalId]);
  refusalCount = 3;
  await assert.rejects(blocked.rooms.banUser({}));
  assert.equal(refusalCount, 1);
});

test("repeats a write that it still awaits if another's failure has made its epoch stale", async (context) => {
  const failing = createServices({
    serverUrl: await startRpcNode(context, (response) => response.destroy()),
    token: "token",
  });
  const epochs: number[] = [];
  const serverUrl = await startRpcNode(context, (response) => {
    epochs.push(Number(new URLSearchParams(response.req.url?.split("?")[1]).get("epoch")));
    if (epochs.length > 1) answer(response);
    else failing.rooms.banUser({}).catch(() => response.writeHead(503, { "Rollcall-Stale-Epoch": "1" }).end());
  });
  await createServices({ serverUrl, token: "token" }).rooms.banUser({});
  assert.deepEqual(epochs, [epochs[0], Number(epochs[0]) + 1]);
});

test("repeats a write with a margin that outlasts the failures of others", async (context) => {
  let latestEpoch = 0;
  const getQuery = (url = "") => new URLSearchParams(url.split("?")[1]);
  const handleFailure: Handler = (response) => {
    latestEpoch = Number(getQuery(response.req.url).get("epoch"));
    response.writeHead(504).end();
  };
  const failing = createServices({ serverUrl: await startRpcNode(context, handleFailure), token: "token" });
  const failWrites = async (count: number) => {
    for (let index = 0; index < count; index++) await assert.rejects(failing.rooms.banUser({}));
  };
  const lastEpochs: number[] = [];
  const serverUrl = await startRpcNode(context, (response) => {
    const query = getQuery(response.req.url);
    const lastEpoch = Number(query.get("epoch")) + Number(query.get("margin"));
    lastEpochs.push(lastEpoch);
    void failWrites(20).then(() => {
      const isStale = latestEpoch > lastEpoch && lastEpochs.length < 10;
      response.writeHead(isStale ? 503 : 500, isStale ? { "Rollcall-Stale-Epoch": "1" } : {}).end();
    });
  });
  await assert.rejects(createServices({ serverUrl, token: "token" }).rooms.banUser({}), { code: Code.Unknown });
  assert.equal(lastEpochs.length, 3);
  await failWrites(1);
  assert.equal(latestEpoch, Number(lastEpochs[2]) + 1, "the next write must supersede the abandoned attempt");
});

test("raises the epoch after a refusal that may answer only a browser's second copy of a write", async (context) => {
  const statuses = [429, 401, 408, 403];
  const epochs: number[] = [];
  const serverUrl = await startRpcNode(context, (response) => {
    epochs.push(Number(new URLSearchParams(response.req.url?.split("?")[1]).get("epoch")));
    response.writeHead(statuses.shift() ?? 500).end();
  });
  while (statuses.length > 0) await assert.rejects(createServices({ serverUrl, token: "token" }).rooms.unbanUser({}));
  assert.equal(new Set(epochs).size, 4);
});

// It raises the write epoch of this process, so it follows the test that expects epoch 0.
test("fails a write on a hung node, and does not repeat it", async (context) => {
  let postCount = 0;
  const { rooms } = await startServer(context, hang, (response) => {
    if (response.req.method === "POST") postCount++;
    answer(response);
  });
  await assert.rejects(rooms.banUser({}, { timeoutMs: 7_000 }), { code: Code.Unavailable });
  assert.equal(postCount, 0);
});

test("a failure of the token function is retried, and a sign-out is not", async (context) => {
  const failures = [
    new TypeError("Failed to fetch"),
    new DOMException("The operation timed out", "TimeoutError"),
    new ConnectError("the token service has failed", Code.Internal),
    new SignedOutError(),
  ];
  const token = () => Promise.reject(failures.shift() ?? new Error("the request was repeated after the sign-out"));
  const services = createServices({ serverUrl: await startRpcNode(context, answer), token });
  const signal = AbortSignal.timeout(30_000);
  await assert.rejects(watchKnocks(services, "!room:a", { signal }).next(), /the user is signed out/);
});
