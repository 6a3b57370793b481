// Replays the transcript of sealed messages that the Go SDK has written.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decodeHex, emptyBytes, encodeHex } from "../../src/bytes.js";
import { MessageCipher, MessageWindows } from "../../src/keyring/message-cipher.js";

interface Transcript {
  own_id: string;
  private_key: string;
  peer_id: string;
  peer_public_key: string;
  sequences: number[];
  verdicts: string[];
  steps: {
    op: "seal" | "open" | "create_receipt" | "verify_receipt";
    sequence: number;
    is_for_moderators?: boolean;
    input?: string;
    output?: string;
  }[];
}

const path = new URL("../../../internal/keyring/testdata/messages.json", import.meta.url);
const transcript = JSON.parse(readFileSync(path, "utf8")) as Transcript;

test("the ciphers of messages equal those of the Go SDK", async () => {
  const encodedKey = decodeHex(`302e020100300506032b656e04220420${transcript.private_key}`);
  const privateKey = await crypto.subtle.importKey("pkcs8", encodedKey, "X25519", false, ["deriveKey"]);
  const own = { id: transcript.own_id, privateKey };
  assert.equal(await MessageCipher.create(own, transcript.peer_id, new Uint8Array(32)), undefined);
  const cipher = await MessageCipher.create(own, transcript.peer_id, decodeHex(transcript.peer_public_key));
  assert.ok(cipher);
  for (const step of transcript.steps) {
    const [sequence, input] = [BigInt(step.sequence), decodeHex(step.input ?? "")];
    const operations: Record<typeof step.op, () => Promise<Uint8Array | undefined>> = {
      seal: () => cipher.sealMessage(sequence, step.is_for_moderators ?? false, input),
      open: () => cipher.openMessage(sequence, step.is_for_moderators ?? false, input),
      create_receipt: () => cipher.createReceipt(sequence),
      verify_receipt: async () => ((await cipher.verifyReceipt(sequence, input)) ? emptyBytes : undefined),
    };
    const output: Uint8Array | undefined = await operations[step.op]();
    assert.equal(output && encodeHex(output), step.output, JSON.stringify(step));
  }
});

test("the replay windows of messages equal those of the Go SDK", () => {
  const windows = new MessageWindows();
  const verdicts = transcript.sequences.map((sequence) => windows.recordMessage(transcript.peer_id, BigInt(sequence)));
  assert.deepEqual(verdicts, transcript.verdicts);
});
