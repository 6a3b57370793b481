// The Go SDK replays the same files. client/testdata/transcripts/README.md defines their format.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { CallPlayer } from "../transcripts/call-player.js";
import type { Player } from "../transcripts/player.js";
import { WatchPlayer } from "../transcripts/watch-player.js";

const directory =
  process.env.SDK_TRANSCRIPTS ?? new URL("../../../client/testdata/transcripts", import.meta.url).pathname;
const fileNames = readdirSync(directory).filter((name) => name.endsWith(".txt"));
assert.ok(fileNames.length > 0, `${directory} has no transcripts`);

for (const fileName of fileNames) {
  for (const transcript of readFileSync(join(directory, fileName), "utf8").trim().split("\n\n")) {
    const [title = "", ...lines] = transcript.split("\n");
    test(`${fileName}: ${title.slice(2)}`, async (context) => {
      const player: Player = lines[0]?.startsWith("watch") ? new WatchPlayer(context) : new CallPlayer();
      context.after(() => player.close());
      for (const [index, expected] of lines.entries()) {
        const [step = ""] = expected.split(" => ");
        const [name = "", ...words] = step.split(" ");
        if (name === "wait") await player.advanceTime(Number(words[0]));
        else player.runStep(name, words);
        await player.advanceTime(1);
        const actual = [step, (await player.takeEffects()).join(", ")].filter(Boolean).join(" => ");
        assert.equal(actual, expected, `step ${index + 1} is "${actual}", expected "${expected}"`);
      }
    });
  }
}
