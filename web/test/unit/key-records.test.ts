import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeShortRecords } from "../../src/keyring/key-records.js";

const createRecord = (header: number[], size: number) => Uint8Array.from([...header, ...Array<number>(size).fill(7)]);

test("a short record has varints of any size", () => {
  const [record] = decodeShortRecords(createRecord([0xff, 0xff, 0xff, 0xff, 0x0f, 0x80, 0x04, 0xff, 0xff, 0x03], 48));
  assert.deepEqual(record, {
    handle: 2 ** 32 - 1,
    kind: "plain",
    index: 129n * 65_536n - 1n,
    ciphertext: createRecord([], 48),
  });
});

for (const [name, keys] of Object.entries({
  "an unknown kind": createRecord([1, 7], 48),
  "a truncated header": createRecord([1, 0x80], 0),
  "a truncated ciphertext": createRecord([1, 6], 27),
  "a handle of 33 bits": createRecord([0x80, 0x80, 0x80, 0x80, 0x10, 6], 28),
  "a step of 17 bits": createRecord([1, 4, 0x80, 0x80, 0x04], 48),
})) {
  test(`a short record with ${name} is refused`, () => {
    assert.throws(() => decodeShortRecords(keys), /key record 0 is malformed/);
  });
}
