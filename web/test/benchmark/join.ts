// Measures how long the SDK in Chromium takes from `startJoin` until it has decrypted a frame of every Go sender.
// Each run is a new renderer process. It needs Linux and `taskset`.
//
// Usage: npm run benchmark:join -- [--senders 50,500,2000] [--throttles 1,4] [--runs 3] [--cpus 0,1]
//        [--modes cold,lobby,names] [--baseline WEB_DIRECTORY_OF_ANOTHER_CHECKOUT]

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import type { Browser } from "playwright-core";
import { createServices } from "../../src/index.js";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { fetchNextFrames } from "../support/frames.js";
import { serveScript, type Site } from "../support/site.js";
import type { JoinInput } from "./join-page.js";

const { values: flags } = parseArgs({
  options: {
    senders: { type: "string", default: "50,500,2000" },
    throttles: { type: "string", default: "1,4" },
    runs: { type: "string", default: "3" },
    cpus: { type: "string", default: "0,1" },
    modes: { type: "string", default: "cold,lobby,names" },
    baseline: { type: "string" },
  },
});
const parseNumbers = (text: string) => text.split(",").map(Number);
/** The Go devices send no frames of their own. */
const frameIntervalMs = 3_600_000;
const lobbyDurationMs = 5_000;

interface TraceEvent {
  name: string;
  pid: number;
  tid: number;
  ts: number;
  dur?: number;
  tdur?: number;
}

/** Starts Chromium on `flags.cpus`, which it inherits from this thread. */
async function launchPinnedBrowser(): Promise<Browser> {
  const setCpus = (cpus: string) => execFileSync("taskset", ["--pid", "--cpu-list", cpus, String(process.pid)]);
  const allCpus = execFileSync("taskset", ["--pid", "--cpu-list", String(process.pid)])
    .toString()
    .replace(/.*: /, "")
    .trim();
  setCpus(flags.cpus);
  return launchBrowser().finally(() => setCpus(allCpus));
}

/**
 * Returns a script that makes a worker `factor` times slower, by spinning before each of its messages. The throttle
 * of the DevTools protocol spins only on a page's own thread, which would flatter work that moved to a worker.
 */
function createWorkerThrottle(factor: number): string {
  return `{
    const post = postMessage;
    let busySinceMs = 0, pendingCount = 1;
    addEventListener("message", () => pendingCount++ === 0 && (busySinceMs = performance.now()));
    self.postMessage = (message) => {
      const endMs = busySinceMs + ${factor} * (performance.now() - busySinceMs);
      while (performance.now() < endMs);
      post(message);
      pendingCount--;
      busySinceMs = performance.now();
    };
  }`;
}

/** Returns the page thread's longest task by elapsed time and by CPU time, and the CPU time of it and of all threads. */
function summarizeTasks(trace: Buffer) {
  const { traceEvents } = JSON.parse(trace.toString()) as { traceEvents: TraceEvent[] };
  const [start, end] = ["join-start", "join-end"].map((mark) => traceEvents.find(({ name }) => name === mark));
  assert.ok(start && end, "the trace lacks the page's marks");
  const rendererTasks = traceEvents
    .filter(
      ({ name, pid }) => ["ThreadControllerImpl::RunTask", "ThreadPool_RunTask"].includes(name) && pid === start.pid,
    )
    .filter(({ ts, dur = 0 }) => ts + dur >= start.ts && ts <= end.ts);
  const tasks = rendererTasks.filter(({ tid }) => tid === start.tid);
  const sumCpuMs = (events: TraceEvent[]) => events.reduce((sum, { tdur = 0 }) => sum + tdur, 0) / 1_000;
  assert.ok(tasks.length > 0, "the trace has no task of the page");
  return {
    longestTaskMs: Math.max(...tasks.map(({ dur = 0 }) => dur)) / 1_000,
    longestTaskCpuMs: Math.max(...tasks.map(({ tdur = 0 }) => tdur)) / 1_000,
    pageThreadCpuMs: sumCpuMs(tasks),
    rendererCpuMs: sumCpuMs(rendererTasks),
  };
}

async function measureRun(browser: Browser, site: Site, throttle: number, input: JoinInput) {
  // The page stays in the call, because its leave would rotate the keys of the next run.
  const page = await browser.newPage();
  const workerScript = site.files.get("key-worker.js");
  if (workerScript) site.files.set("key-worker.js", createWorkerThrottle(throttle) + workerScript);
  const session = await page.context().newCDPSession(page);
  await page.goto(site.url);
  await sleep(1_000);
  await session.send("Emulation.setCPUThrottlingRate", { rate: throttle });
  await browser.startTracing(page, { categories: ["toplevel", "blink.user_timing"] });
  const result = await page.evaluate((input) => window.measureJoin(input), input);
  await session.send("Emulation.setCPUThrottlingRate", { rate: 1 });
  if (workerScript) site.files.set("key-worker.js", workerScript);
  const figures = { ...result, ...summarizeTasks(await browser.stopTracing()), loadAverage: loadavg()[0] ?? 0 };
  return Object.fromEntries(Object.entries(figures).map(([name, value]) => [name, Math.round(value)]));
}

const scriptUrl = new URL("join-page.ts", import.meta.url);
const sites = new Map([["current", await serveScript(scriptUrl)]]);
if (flags.baseline) sites.set("baseline", await serveScript(scriptUrl, flags.baseline));
const variants = [...sites].flatMap(([sdk, site]) =>
  (sdk === "current" ? flags.modes.split(",") : ["cold"]).map((mode) => ({ sdk, site, mode })),
);

for (const senderCount of parseNumbers(flags.senders)) {
  const cluster = await Cluster.start();
  const browser = await launchPinnedBrowser();
  try {
    const go = await cluster.startGoDevices(senderCount, 0, frameIntervalMs);
    // Any rotation that the load of those joins caused has ended by then.
    await sleep(senderCount > 128 ? 16_000 : 1_000);
    let visitorCount = 0;
    for (const throttle of parseNumbers(flags.throttles)) {
      for (let run = 0; run < Number(flags.runs); run++) {
        for (const { sdk, site, mode } of variants) {
          const { url: serverUrl, token } = cluster.getServer(0);
          const setting = {
            roomId: cluster.description.room_id,
            name: "lobby_shows_names",
            value: String(mode === "names"),
          };
          await createServices({ serverUrl, token }).rooms.setRoomSetting(setting);
          const figures = await measureRun(browser, site, throttle, {
            serverUrl: cluster.getServer(run % 3).url,
            token: await cluster.issueToken(run % 3, `visitor${visitorCount++}`),
            roomId: cluster.description.room_id,
            lobbyMs: mode === "cold" ? 0 : lobbyDurationMs,
            frames: await fetchNextFrames(go, senderCount),
          });
          console.log(JSON.stringify({ sdk, mode, senderCount, throttle, ...figures }));
        }
      }
    }
  } finally {
    await browser.close();
    await cluster.stop();
  }
}
for (const site of sites.values()) site.close();
