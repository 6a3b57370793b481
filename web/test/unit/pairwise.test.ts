import assert from "node:assert/strict";
import { test } from "node:test";
import fc from "fast-check";
import { concatBytes, decodeHex, encodeHex, encodeInteger, encodeText, ScratchBuffer } from "../../src/bytes.js";
import { exportPublicKey } from "../../src/identity.js";
import { PairwiseChannel, PairwiseQueue } from "../../src/keyring/pairwise.js";

const keyPair = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"])) as CryptoKeyPair;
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
  const deriveBits = context.mock.method(crypto.subtle, "deriveBits");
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
  assert.equal(deriveBits.mock.callCount(), 2);
});

test("a joiner's first decryptions precede its encryptions, and later ones do not", async () => {
  const queue = createQueue(0);
  const channels = Array.from({ length: 300 }, (_, index) => new PairwiseChannel(queue, createId(index), publicKey));
  const runRound = async (index: bigint) => {
    const order: string[] = [];
    const start = (method: "encrypt" | "decrypt") =>
      channels.map(async (channel) => {
        await channel.runOperation({ method, index, input: new Uint8Array(48) });
        order.push(method);
      });
    await Promise.all([...start("encrypt"), ...start("decrypt")]);
    return order;
  };
  // The last batch has no other channel to yield to, and has at most 24.
  assert.ok((await runRound(1n)).indexOf("encrypt") >= channels.length - 24);
  assert.deepEqual((await runRound(2n)).slice(0, 2), ["encrypt", "decrypt"]);
});

test("a result keeps no other peer's key in memory", async () => {
  const queue = createQueue(0);
  const channels = [1, 2].map((number) => new PairwiseChannel(queue, createId(number), publicKey));
  const operation = { method: "encrypt", index: 1n, input: new Uint8Array(32) } as const;
  const outputs = await Promise.all(channels.map((channel) => channel.runOperation(operation)));
  assert.deepEqual(
    outputs.map((output) => output?.buffer.byteLength),
    [48, 48],
  );
});

test("a scratch buffer encodes fields as separate allocations would", () => {
  const scratch = new ScratchBuffer();
  const text = fc
    .constantFrom("binary" as const, "binary-ascii" as const)
    .chain((unit) => fc.string({ unit, maxLength: 300, size: "max" }));
  const property = fc.property(fc.array(text), (texts) => {
    for (const field of texts) scratch.appendField(field);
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

test("a public key of low order gets no ciphertext, and affects no other channel of its batch", async () => {
  const lowOrderKeys = [
    "00".repeat(32),
    `01${"00".repeat(31)}`,
    "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
    "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
    ...["ec", "ed", "ee"].map((firstByte) => `${firstByte}${"ff".repeat(30)}7f`),
  ].map(decodeHex);
  const queue = createQueue(0);
  const channels = [...lowOrderKeys, publicKey].map((key, index) => new PairwiseChannel(queue, createId(index), key));
  // The second round has the stored result of the agreement.
  for (const index of [1n, 2n]) {
    const operation = { method: "encrypt", index, input: new Uint8Array(32) } as const;
    const outputs = await Promise.all(channels.map((channel) => channel.runOperation(operation)));
    assert.deepEqual(
      outputs.map((output) => output?.length),
      [...lowOrderKeys.map(() => undefined), 48],
    );
  }
});
