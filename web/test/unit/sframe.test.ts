import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import fc from "fast-check";
import { decodeHex, encodeHex } from "../../src/bytes.js";
import { FrameError } from "../../src/errors.js";
import { aes128Gcm, aes256Gcm, decodeHeader, encodeHeader, FrameCipher } from "../../src/sframe.js";

interface Vectors {
  header: { kid: string; ctr: string; encoded: string }[];
  sframe: {
    cipher_suite: number;
    kid: string;
    ctr: string;
    base_key: string;
    metadata: string;
    pt: string;
    ct: string;
  }[];
}

const vectorsDirectory = process.env.ROLLCALL_VECTORS_DIR ?? "";
const skip = vectorsDirectory === "" && "ROLLCALL_VECTORS_DIR is not set";

function readVectors(): Vectors {
  // Key IDs and counters have 64 bits, which a JSON number would round.
  const text = readFileSync(join(vectorsDirectory, "sframe.json"), "utf8");
  return JSON.parse(text.replace(/"(kid|ctr)": (\d+)/g, '"$1": "$2"')) as Vectors;
}

test("RFC 9605 header vectors", { skip }, () => {
  const vectors = readVectors().header;
  assert.ok(vectors.length > 0);
  for (const { kid, ctr, encoded } of vectors) {
    assert.equal(encodeHex(encodeHeader(BigInt(kid), BigInt(ctr))), encoded);
    assert.deepEqual(decodeHeader(decodeHex(encoded)), {
      keyId: BigInt(kid),
      counter: BigInt(ctr),
      size: encoded.length / 2,
    });
  }
});

for (const suite of [aes128Gcm, aes256Gcm]) {
  test(`RFC 9605 vector of cipher suite ${suite.id}`, { skip }, async () => {
    const vector = readVectors().sframe.find((candidate) => candidate.cipher_suite === suite.id);
    assert.ok(vector);
    const cipher = await FrameCipher.derive(suite, BigInt(vector.kid), decodeHex(vector.base_key));
    const metadata = decodeHex(vector.metadata);
    const frame = await cipher.encrypt(BigInt(vector.ctr), metadata, decodeHex(vector.pt));
    assert.equal(encodeHex(frame), vector.ct);
    assert.equal(encodeHex(await cipher.decrypt(decodeHeader(frame), metadata, frame)), vector.pt);
    await assert.rejects(cipher.decrypt(decodeHeader(frame), metadata.subarray(1), frame), { code: "authentication" });
  });
}

test("any bytes are malformed, or start with the one encoding of their header", () => {
  const property = fc.property(fc.uint8Array({ maxLength: 20 }), (frame) => {
    try {
      const { keyId, counter, size } = decodeHeader(frame);
      assert.deepEqual(encodeHeader(keyId, counter), frame.slice(0, size));
    } catch (error) {
      assert.ok(error instanceof FrameError && error.code === "malformed", String(error));
    }
  });
  fc.assert(property, { seed: 1, numRuns: 20_000 });
});
