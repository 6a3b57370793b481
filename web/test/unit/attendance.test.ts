// The call page's export of attendance.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { LeaveReason, MemberKind } from "@rollcall/client";
import fc from "fast-check";
import { Attendance } from "../../pages/call/moderation/attendance.js";
import { type HistoryEvent, HistoryEventSchema } from "../../src/generated/rollcall/v1/room_service_pb.js";

const sender = { sender: "@bob:b.test", origin: "b.test" };

function createEntry(id: number, createdAtMs: bigint, name: string, revision = 0n): HistoryEvent {
  const value = { deviceId: "phone", name: new TextEncoder().encode(name), kind: MemberKind.GUEST, revision };
  const event = { ...sender, createdAtMs, content: { case: "callEntry", value } } as const;
  return create(HistoryEventSchema, { membershipId: Uint8Array.of(id), event });
}

function createLeave(id: number, createdAtMs: bigint, reason: LeaveReason, followsOutage = false): HistoryEvent {
  const event = {
    ...sender,
    createdAtMs,
    content: { case: "callLeave", value: { deviceId: "phone", reason, followsOutage } },
  } as const;
  return create(HistoryEventSchema, { membershipId: Uint8Array.of(id), event });
}

function formatRows(events: HistoryEvent[]): string[] {
  const attendance = new Attendance();
  for (const event of events) attendance.addEvent(event);
  return attendance.formatCsv().trimEnd().split("\n").slice(1);
}

test("the rows do not depend on the order of the events, and omit a cancelled join", () => {
  const events = [
    createEntry(1, 1_000n, "Bob"),
    createEntry(1, 1_500n, "Bob", 1n),
    createLeave(1, 2_500n, LeaveReason.CALL_ENDED),
    createLeave(1, 9_000n, LeaveReason.LEASE_EXPIRED),
    createEntry(2, 3_000n, "Bob"),
    createLeave(3, 4_000n, LeaveReason.HANG_UP),
  ];
  fc.assert(
    fc.property(fc.shuffledSubarray(events, { minLength: events.length }), (shuffled) =>
      assert.deepEqual(formatRows(shuffled), [
        "'@bob:b.test,phone,b.test,1970-01-01T00:00:01.000Z,1970-01-01T00:00:02.500Z,1.500,call_ended,01,Bob,guest",
        "'@bob:b.test,phone,b.test,1970-01-01T00:00:03.000Z,,,,02,Bob,guest",
      ]),
    ),
    { seed: 1 },
  );
});

test("a leave that follows an outage has a reason, but no time", () => {
  const leaves = [
    createLeave(1, 90_000n, LeaveReason.LEASE_EXPIRED, true),
    createLeave(1, 95_000n, LeaveReason.HANG_UP),
  ];
  for (const ordered of [leaves, leaves.toReversed()]) {
    assert.deepEqual(formatRows([createEntry(1, 1_000n, "Bob"), ...ordered]), [
      "'@bob:b.test,phone,b.test,1970-01-01T00:00:01.000Z,,,lease_expired,01,Bob,guest",
    ]);
  }
});

test("a name stays one cell of text in a spreadsheet", () => {
  for (const [name, expectedCell] of [
    ["=1+1", "'=1+1"],
    ["a; @SUM(A1)", "a;' @SUM(A1)"],
    ['Doe, "J"', '"Doe, ""J"""'],
    ["a\n=b\u202e", "a=b"],
  ] as const) {
    assert.deepEqual(formatRows([createEntry(1, 2n ** 62n, name)]), [
      `'@bob:b.test,phone,b.test,,,,,01,${expectedCell},guest`,
    ]);
  }
});
