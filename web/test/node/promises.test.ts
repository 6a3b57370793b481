// Devices of the TypeScript SDK keep P2 to P7 through faults, against real servers.
// PROMISE_SEED=7 PROMISE_FAULT_SECONDS=300 runs a longer version, with longer faults.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LeaveReason } from "../../src/index.js";
import { checkRecord, type Rule, rules } from "../promises/checker.js";
import { formatGeneration, RunRecord } from "../promises/record.js";
import { plantedDeviceName, Workload } from "../promises/workload.js";
import { Cluster } from "../support/cluster.js";

const { PROMISE_SEED = "1", PROMISE_FAULT_SECONDS } = process.env;
const minCheckCount = 50;

/** Every rule has applied, and the last fault's allowance has ended. */
function isComplete(record: RunRecord): boolean {
  const lastFaultMs = Math.max(
    ...record.faults.flatMap(({ target, endMs }) => (typeof target === "object" ? endMs : 0)),
  );
  if (performance.now() < lastFaultMs + 12_000) return false;
  const { checkCounts } = checkRecord(record);
  return rules.every((rule) => checkCounts[rule] >= minCheckCount);
}

const cluster = await Cluster.start();
const record = await new Workload(cluster, {
  seed: Number(PROMISE_SEED),
  faultDurationMs: 1_000 * Number(PROMISE_FAULT_SECONDS ?? 20),
  hasLongFaults: PROMISE_FAULT_SECONDS !== undefined,
  isComplete,
})
  .run()
  .finally(() => cluster.stop());
const { violations, checkCounts } = checkRecord(record);
const isPlanted = ({ rule, device }: { rule: Rule; device: string }) => rule === "P4" && device === plantedDeviceName;

test("the devices keep every promise", (context) => {
  context.diagnostic(`checks: ${JSON.stringify(checkCounts)}`);
  const lines = violations
    .filter((violation) => !isPlanted(violation))
    .map(({ rule, description }) => `${rule}: ${description}`);
  const faults = record.faults.map(({ target, startMs, endMs }) => {
    return `${typeof target === "object" ? target.name : target}: ${Math.round(startMs)} to ${Math.round(endMs)} ms`;
  });
  assert.equal(lines.length, 0, [...lines.slice(0, 40), "The faults were:", ...faults].join("\n"));
  for (const rule of rules) assert.ok(checkCounts[rule] >= minCheckCount, `${rule} applied ${checkCounts[rule]} times`);
});

test("the checker catches a sender whose clock stops", () => {
  assert.ok(violations.some(isPlanted));
});

const listedIds = record.memberships.map(({ id }) => [id, 255] as const);
const listEveryone = () => ({
  rosterSamples: record.rosterSamples.map((sample) => ({ ...sample, versionsById: new Map(listedIds) })),
});
const finalReasons: unknown[] = [LeaveReason.HANG_UP, LeaveReason.LEASE_EXPIRED];

/** Each replaces parts of the record with what a faulty SDK would have produced. */
const corruptions: [rule: Rule, name: string, getChanges: () => Partial<RunRecord>][] = [
  ["P2", "a roster that keeps silent devices", listEveryone],
  ["P3", "a roster that keeps leavers", listEveryone],
  [
    "P3",
    "an empty roster",
    () => ({
      rosterSamples: record.rosterSamples.map((sample) => ({ ...sample, versionsById: new Map() })),
    }),
  ],
  [
    "P3",
    "the return of a leaver",
    () => ({
      rosterEvents: record.rosterEvents.flatMap((event) =>
        finalReasons.includes(event.reason) ? [event, { ...event, reason: undefined }] : event,
      ),
    }),
  ],
  [
    "P5",
    "withheld frames",
    () => ({ frames: record.frames.map((frame) => ({ ...frame, result: "muted", receptions: [] })) }),
  ],
  [
    "P5",
    "missing keys",
    () => ({
      frames: record.frames.map((frame) => ({
        ...frame,
        receptions: frame.receptions.map((reception) => ({ ...reception, outcome: "missing-key" })),
      })),
    }),
  ],
  ["P6", "a lease that ends without an outage", () => ({ faults: [] })],
  [
    "P7",
    "a joiner that gets the first step of a key",
    () => {
      const sentKeys = record.frames.flatMap(({ sender, result }) =>
        typeof result === "bigint" ? [[formatGeneration(sender.id, result), 0n] as const] : [],
      );
      return {
        memberships: record.memberships.map((membership) => ({ ...membership, keyIndexes: new Map(sentKeys) })),
      };
    },
  ],
  ["P7", "a key that is sent in the clear", () => ({ uploads: [Buffer.from([...record.secrets].join(""), "hex")] })],
  [
    "mute",
    "a frame of a muted device",
    () => ({ frames: record.frames.map((frame) => ({ ...frame, intent: "muted" })) }),
  ],
];

for (const [rule, name, getChanges] of corruptions) {
  test(`the checker reports ${name} as ${rule}`, () => {
    const corrupted = Object.assign(new RunRecord(), record, getChanges());
    assert.ok(checkRecord(corrupted).violations.some((violation) => violation.rule === rule));
  });
}
