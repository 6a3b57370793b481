// The code blocks of the manual.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { repositoryRoot } from "./cluster.js";

export const guidePath = "docs/developer-guide.md";

/** `path` is relative to the repository's root. */
export function readManual(path = guidePath): string {
  return readFileSync(join(repositoryRoot, path), "utf8");
}

export function listSnippets(language: string, path = guidePath): string[] {
  const blocks = [...readManual(path).matchAll(/^```(\w+)\n(.*?)^```/gms)];
  return blocks.flatMap(([, blockLanguage, code = ""]) => (blockLanguage === language ? code : []));
}

/** Returns the guide's first block that contains `text`. */
export function findSnippet(language: string, text: string): string {
  const snippet = listSnippets(language).find((code) => code.includes(text));
  return snippet ?? assert.fail(`${guidePath} has no ${language} block with "${text}"`);
}
