import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { concatBytes, decodeHex, encodeHex, encodeInteger, encodeText, ScratchBuffer } from "../../src/bytes.js";
import { exportPublicKey } from "../../src/identity.js";
import { PairwiseChannel, PairwiseQueue } from "../../src/keyring/pairwise.js";

const keyPair = (await crypto.subtle.generateKey("X25519", false, ["deriveKey"])) as CryptoKeyPair;
const publicKey = await exportPublicKey(keyPair);
const createId = (number: number) => number.toString(16).padStart(64, "0");
const createQueue = (number: number) =>
  new PairwiseQueue({ roomId: "!room:a", id: createId(number), privateKey: keyPair.privateKey });

test("an urgent peer is served first, also if it became urgent before its key arrived", async () => {
  const queue = createQueue(0);
  const channels = Array.from({ length: 300 }, (_, index) => new PairwiseChannel(queue, createId(index), publicKey));
  const order: number[] = [];
  channels[298]?.markUrgent();
  const operations = channels.map(async (channel, index) => {
    await channel.runOperation({ method: "decrypt", index: 1n, input: new Uint8Array(48) });
    order.push(index);
  });
  channels[299]?.markUrgent();
  await Promise.all(operations);
  assert.deepEqual(order.slice(0, 3), [298, 299, 0]);
});

test("operations added during a job keep their order, and share one key agreement", async (context) => {
  const deriveKey = context.mock.method(crypto.subtle, "deriveKey");
  const sending = new PairwiseChannel(createQueue(1), createId(2), publicKey);
  const receiving = new PairwiseChannel(createQueue(2), createId(1), publicKey);
  const secrets = [1, 2, 3].map((value) => new Uint8Array(32).fill(value));
  const results = [];
  for (const [index, input] of secrets.entries()) {
    const ciphertext = sending.runOperation({ method: "encrypt", index: BigInt(index), input });
    results.push(
      ciphertext.then((input) => input && receiving.runOperation({ method: "decrypt", index: BigInt(index), input })),
    );
    await Promise.resolve();
  }
  assert.deepEqual(await Promise.all(results), secrets);
  assert.equal(deriveKey.mock.callCount(), 2);
});

test("a scratch buffer encodes fields as separate allocations would", () => {
  const scratch = new ScratchBuffer();
  const property = fc.property(fc.array(fc.string({ unit: "binary", maxLength: 300, size: "max" })), (texts) => {
    for (const text of texts) scratch.appendField(text);
    const expected = texts.map(encodeText).flatMap((bytes) => [encodeInteger(bytes.length, 2), bytes]);
    assert.deepEqual(scratch.takeBytes(), concatBytes(...expected));
  });
  fc.assert(property, { seed: 1 });
});

test("hexadecimal text matches Node's", () => {
  const property = fc.property(fc.uint8Array({ maxLength: 2_000, size: "max" }), (bytes) => {
    const text = Buffer.from(bytes).toString("hex");
    assert.equal(encodeHex(bytes), text);
    assert.deepEqual([decodeHex(text), decodeHex(text.toUpperCase())], [bytes, bytes]);
  });
  fc.assert(property, { seed: 1 });
  for (const text of ["0", "0g", "00\n"]) assert.throws(() => decodeHex(text), TypeError);
});
