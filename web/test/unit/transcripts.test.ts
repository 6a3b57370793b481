// Replays the transcripts that the Go key ring writes. internal/keyring/README.md defines their format.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { type Bytes, decodeHex, encodeHex } from "../../src/bytes.js";
import { FrameError } from "../../src/errors.js";
import { encryptBundle } from "../../src/keyring/bundle.js";
import { decodeKeyRecords } from "../../src/keyring/key-records.js";
import { KeyRing, type RosterUpdate } from "../../src/keyring/key-ring.js";
import type { ReceivedKey } from "../../src/keyring/receiver.js";

const directory = new URL("../../../internal/keyring/testdata/transcripts/", import.meta.url);
/** The DER encoding of a PKCS #8 X25519 key, up to its 32 bytes. */
const pkcs8Prefix = "302e020100300506032b656e04220420";

interface RosterStep {
  op: "snapshot" | "delta";
  written_at: number;
  removals: { handle: number; confirmed_at: number; is_by_moderator: boolean; may_return?: boolean }[];
  members: {
    id: string;
    handle: number;
    origin: number;
    public_key: string;
    is_sender: boolean;
    is_blocked: boolean;
    accepts_buckets?: boolean;
  }[];
  confirmations: { origin: number; confirmed_at: number; link_epoch: number; refuses_buckets?: boolean }[];
}

type Step = { now: number; random?: string; expected?: unknown } & (
  | RosterStep
  | { op: "keys" | "short_keys"; records: string }
  | { op: "request"; handles: number[]; is_conditional: boolean }
  | { op: "report"; report_id: number; origins: number[]; unconfirmed: number[] }
  | { op: "block"; handle: number; is_blocked: boolean }
  | { op: "pace"; pace: number }
  | { op: "poll" | "resume" }
  | { op: "encrypt"; plaintext: string }
  | { op: "decrypt"; sender: string; frame: string }
);

interface Transcript {
  room_id: string;
  id: string;
  private_key: string;
  steps: Step[];
}

function convertUpdate(step: RosterStep): RosterUpdate {
  return {
    writtenAt: step.written_at,
    removals: step.removals.map((removal) => ({
      handle: removal.handle,
      confirmedAt: removal.confirmed_at,
      isModerated: removal.is_by_moderator,
      mayReturn: removal.may_return ?? false,
    })),
    members: step.members.map((member) => ({
      ...member,
      publicKey: decodeHex(member.public_key),
      isSender: member.is_sender,
      isBlocked: member.is_blocked,
      acceptsBuckets: member.accepts_buckets ?? false,
    })),
    confirmations: step.confirmations.map(({ origin, confirmed_at, link_epoch, refuses_buckets = false }) => ({
      origin,
      confirmedAt: confirmed_at,
      linkEpoch: link_epoch,
      refusesBuckets: refuses_buckets,
    })),
  };
}

async function describeResult(field: string, result: Promise<Bytes>): Promise<object> {
  try {
    return { [field]: encodeHex(await result) };
  } catch (error) {
    assert.ok(error instanceof FrameError, String(error));
    return { error: error.code.replace("rejected", "blocked").replace("-", "_") };
  }
}

async function describePoll(ring: KeyRing): Promise<object> {
  const effects = ring.poll();
  const bundles = await Promise.all(effects.bundles.map(encryptBundle));
  return {
    bundles: bundles.map(
      ({ keyIndex, recipients, reportId, canDeferReport, ciphertexts, bucketSizes, enrolmentCount, slackMs }) => ({
        index: Number(keyIndex),
        recipients,
        report_id: reportId,
        can_defer_report: canDeferReport,
        ciphertexts_sha256: createHash("sha256").update(ciphertexts).digest("hex"),
        ...(slackMs > 0 && { slack_ms: slackMs }),
        ...(bucketSizes.length + enrolmentCount > 0 && { bucket_sizes: bucketSizes, enrolment_count: enrolmentCount }),
      }),
    ),
    requests: effects.requests.map(({ members, isConditional }) => ({
      handles: members,
      is_conditional: isConditional,
    })),
    needs_keep_alive: effects.needsKeepAlive,
    wake_at: effects.wakeAt === Infinity ? null : effects.wakeAt,
    index: Number(ring.sender.current?.key.index ?? 0),
    valid_until: ring.sender.current?.validUntil ?? 0,
  };
}

async function runStep(ring: KeyRing, step: Step): Promise<unknown> {
  switch (step.op) {
    case "snapshot":
      ring.applySnapshot(convertUpdate(step));
      return;
    case "delta":
      ring.applyDelta(convertUpdate(step));
      return;
    case "keys":
    case "short_keys": {
      const records = decodeKeyRecords({ keys: decodeHex(step.records), hasShortRecords: step.op === "short_keys" });
      const keys: ReceivedKey[] = [];
      await ring.receiver.receiveKeys(records, (key) => keys.push(key));
      return keys.map(({ sender, index, secret }) => ({ sender, index: Number(index), secret: encodeHex(secret) }));
    }
    case "request":
      ring.handleKeyRequest({ members: step.handles, isConditional: step.is_conditional });
      return;
    case "report":
      ring.handleDeliveryReport(step.report_id, step.origins, step.unconfirmed);
      return;
    case "block":
      ring.setBlocked(step.handle, step.is_blocked);
      return;
    case "resume":
      ring.resume();
      return;
    case "pace":
      ring.requester.pace = step.pace;
      return;
    case "poll":
      return describePoll(ring);
    case "encrypt":
      return describeResult("frame", ring.encrypt(decodeHex(step.plaintext)));
    case "decrypt":
      return describeResult("plaintext", ring.receiver.decrypt(step.sender, decodeHex(step.frame)));
    default:
      throw new Error(`unknown step ${JSON.stringify(step)}`);
  }
}

const fileNames = readdirSync(directory);
assert.ok(fileNames.length > 0, `${directory.pathname} has no transcripts`);

for (const fileName of fileNames) {
  test(`transcript ${fileName}`, async () => {
    const transcript = JSON.parse(readFileSync(new URL(fileName, directory), "utf8")) as Transcript;
    const encodedKey = decodeHex(pkcs8Prefix + transcript.private_key);
    let now = 0;
    let random: number[] = [];
    const ring = new KeyRing({
      roomId: transcript.room_id,
      id: transcript.id,
      privateKey: await crypto.subtle.importKey("pkcs8", encodedKey, "X25519", false, ["deriveBits"]),
      getTime: () => now,
      drawRandomBytes: (size) => {
        assert.ok(random.length >= size, `the ring draws ${size} bytes at ${now}, the step has ${random.length}`);
        return Uint8Array.from(random.splice(0, size));
      },
    });
    for (const [index, step] of transcript.steps.entries()) {
      now = step.now;
      random = [...decodeHex(step.random ?? "")];
      const actual = { index, result: await runStep(ring, step), unusedRandom: random };
      assert.deepEqual(actual, { index, result: step.expected, unusedRandom: [] });
    }
  });
}
