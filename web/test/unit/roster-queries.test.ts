// A page of the whole roster equals the one that the server would return.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Member } from "../../src/index.js";
import { selectPage } from "../../src/roster-queries.js";

const createMember = (name: string, deviceId = "") => ({ userId: "", deviceId, name }) as Member;

test("a search ignores case as the server's does", () => {
  const text = readFileSync(new URL("../../../internal/wire/testdata/searches.json", import.meta.url), "utf8");
  for (const { search, name, isMatch } of JSON.parse(text) as { search: string; name: string; isMatch: boolean }[]) {
    assert.equal(selectPage([createMember(name)], search, undefined, 1).members.length > 0, isMatch, search);
  }
});

test("members are ordered by UTF-8 bytes", () => {
  const expected = ["", "a", "ab", "\uff41", "\u{1f4de}", "\u{1f4f1}"];
  const members = expected.map((deviceId) => createMember("", deviceId)).reverse();
  assert.deepEqual(
    selectPage(members, "", undefined, 10).members.map(({ deviceId }) => deviceId),
    expected,
  );
});
