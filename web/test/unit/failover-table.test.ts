// P8. The Go SDK runs the same table, which has the time in which each operation must reach the second node.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test, type TestContext } from "node:test";
import { Code } from "@connectrpc/connect";
import { millisecond } from "../../src/clock.js";
import type { SocketConstructor } from "../../src/connection.js";
import { ErrorCode } from "../../src/generated/rollcall/v1/common_pb.js";
import { createServices } from "../../src/index.js";
import { ServerUrls } from "../../src/server-urls.js";
import { Transport } from "../../src/transport.js";
import { options, ScriptedSocket, VirtualClock } from "../support/scripted-server.js";

interface Row {
  readonly fault: string;
  readonly timeoutMs: Record<"firstDial" | "call" | "request" | "stream", number>;
}

const tableUrl = new URL("../../../client/testdata/failover.json", import.meta.url);
const rows = JSON.parse(readFileSync(tableUrl, "utf8")) as Row[];
/** RPCs run in real time, on a machine that may be loaded. */
const schedulingMarginMs = 5_000;

/** Returns whether a device reaches the second node in time, in virtual time. */
async function runDevice({ fault, timeoutMs }: Row, operation: "firstDial" | "call", isBrowser: boolean) {
  const clock = new VirtualClock();
  const sockets: ScriptedSocket[] = [];
  const isHung = fault.startsWith("hangs");
  let hasFault = operation === "firstDial";
  const isFaulty = (url: string) => hasFault && url.includes("//a.example");
  function applyFault(socket: ScriptedSocket): void {
    if (fault === "unavailable") socket.deliver({ case: "error", value: { code: ErrorCode.UNAVAILABLE } });
    if (!isHung) socket.dispatchEvent(new Event("close"));
  }
  const socketConstructor = class extends ScriptedSocket {
    constructor(url: string) {
      super();
      this.url = url;
      sockets.push(this);
      clock.startTimer(millisecond, () => {
        const opens = !isFaulty(url) || fault === "unavailable" || fault === "hangsAfterHeaders";
        if (opens) this.dispatchEvent(new Event("open"));
        if (isFaulty(url)) applyFault(this);
        else this.deliver({ case: "welcome", value: {} });
      });
    }
  } as unknown as SocketConstructor;
  async function probeServer(url: string): Promise<void> {
    if (isFaulty(url) && isHung) await new Promise(() => undefined);
    if (isFaulty(url) && fault !== "unavailable") throw new Error("unreachable");
  }
  const ignore = () => undefined;
  const serverUrls = new ServerUrls(options.serverUrl, ["https://b.example"]);
  const transport = new Transport(
    { ...options, serverUrls, clock, socketConstructor, probeServer: isBrowser ? probeServer : undefined },
    { needsRoster: true, handleConnection: ignore, handleFrame: ignore, handleStatus: ignore, handleSignOut: ignore },
  );
  if (operation === "call") {
    await clock.advance(100 * millisecond);
    assert.ok(transport.active);
    transport.active.hasSnapshot = hasFault = true;
    sockets.forEach(applyFault);
  }
  await clock.advance(timeoutMs[operation] * millisecond);
  return sockets.some((socket) => !isFaulty(socket.url) && socket.listMessages("hello").length > 0);
}

function createFaultyHandler(fault: string): RequestListener {
  return (request, response) => {
    const contentType = request.headers["content-type"] ?? "";
    const headers = { "Content-Type": contentType, "Rollcall-Keep-Alive-Ms": "1000" };
    if (fault === "resets") response.destroy();
    if (fault === "status502") response.writeHead(502).end();
    if (fault === "hangsAfterHeaders" && request.url !== "/healthz") response.writeHead(200, headers).flushHeaders();
    if (fault !== "unavailable") return;
    if (contentType.includes("connect"))
      response.writeHead(200, headers).end('\x02\0\0\0\x20{"error":{"code":"unavailable"}}');
    else response.writeHead(503, { "Content-Type": "application/json" }).end('{"code":"unavailable"}');
  };
}

async function startNode(context: TestContext, handler: RequestListener, refuses = false): Promise<string> {
  const server = createServer(handler).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  // The listener reserves its port, so nothing else can answer there at another address.
  return `http://${refuses ? "127.0.0.2" : "127.0.0.1"}:${(server.address() as AddressInfo).port}`;
}

for (const row of rows) {
  for (const operation of ["firstDial", "call"] as const) {
    test(`${operation} leaves a node with the fault ${row.fault}`, async () => {
      assert.ok(await runDevice(row, operation, false), "a device in Node has not reached the second node");
      assert.ok(await runDevice(row, operation, true), "a browser has not reached the second node");
    });
  }
}

describe("RPCs", { concurrency: true }, () => {
  test("a knock leaves a hung node before its own timeout", async (context) => {
    const serverUrl = await startNode(context, createFaultyHandler("hangs"));
    const fallbackUrl = await startNode(context, (_, response) =>
      response.writeHead(200, { "Content-Type": "application/proto" }).end(Uint8Array.of(8, 1)),
    );
    const { guests } = createServices({ serverUrl, fallbackUrls: [fallbackUrl], token: "token" });
    // That is the timeout of waitForAdmission.
    assert.equal((await guests.watchAdmission({}, { timeoutMs: 15_000 })).isAdmitted, true);
  });

  for (const { fault, timeoutMs } of rows) {
    for (const operation of ["request", "stream"] as const) {
      const timeout = timeoutMs[operation] + schedulingMarginMs;
      test(`${operation} leaves a node with the fault ${fault}`, { timeout }, async (context) => {
        let servedCount = 0;
        const serverUrl = await startNode(context, createFaultyHandler(fault), fault === "refuses");
        const fallbackUrl = await startNode(context, ({ method }, response) => {
          if (method === "POST") servedCount++;
          response.end();
        });
        const { rooms, admin } = createServices({ serverUrl, fallbackUrls: [fallbackUrl], token: "token" });
        const sendRpc = (): Promise<unknown> =>
          operation === "request" ? rooms.getRoster({}) : admin.watchRosters({})[Symbol.asyncIterator]().next();
        // A read that a hung node has not answered moves by itself.
        if (fault !== "hangs") await assert.rejects(sendRpc(), { code: Code.Unavailable });
        await sendRpc().catch(() => undefined);
        assert.equal(servedCount, 1);
      });
    }
  }
});
