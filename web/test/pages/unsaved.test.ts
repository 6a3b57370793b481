// A town hall while one of three servers is down, so that no restriction can be saved.

import assert from "node:assert/strict";
import { test } from "node:test";
import { waitForStatus } from "../support/browser.js";
import { findRow, pressVisible, shareGuestLink, startHallSuite, timeoutMs } from "../support/hall.js";

const { cluster, createVisitors } = await startHallSuite();
const unsavedText = `in force here, but not saved yet: it has not reached ${cluster.getServer(2).name}.`;

test("a chair creates, opens, runs and ends a hall, and is told what is not saved", async (context) => {
  cluster.killServer(2);
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Parks");
  await pressVisible(chair, "Open the call");
  const ana = await visitors.enterAsGuest(await shareGuestLink(chair), "Ana");
  await pressVisible(findRow(chair, "Waiting room", "Ana"), "Admit");
  await pressVisible(ana, "Raise hand");
  await pressVisible(chair, "Next speaker");
  await ana.getByText("You have the floor").waitFor();
  const failure = chair.locator("#action-failure");
  assert.equal(await failure.isVisible(), false);

  const ben = await visitors.enterAsGuest(await shareGuestLink(chair, 5), "Ben");
  await ben.getByText("Nothing was used").waitFor();

  await pressVisible(findRow(chair, "Stage", "Ana"), "Silence");
  await failure.getByText(unsavedText).waitFor();
  await ana.getByText("A moderator has silenced you").waitFor();
  await pressVisible(chair, "Dismiss");

  await pressVisible(chair, "Settings");
  await chair.getByLabel("The call is").selectOption("50");
  await chair.getByLabel("Who may invite").selectOption("0");
  await pressVisible(chair, "Save");
  await chair.locator("#settings-error").getByText(unsavedText).waitFor();
  await chair.keyboard.press("Escape");
  await pressVisible(chair, "Settings");
  assert.equal(await chair.getByLabel("Who may invite").inputValue(), "0");
  await chair.keyboard.press("Escape");

  // The end of the call closes the dialog before the answer arrives.
  await pressVisible(chair, "Moderate");
  await pressVisible(chair, "End call for everyone");
  await pressVisible(chair, "End call");
  await failure.getByText(unsavedText).waitFor();

  await pressVisible(chair, "Open the call");
  await cluster.startServer(2);
  await ben.waitForFunction(
    () => {
      document.querySelector<HTMLFormElement>("#join-form")?.requestSubmit();
      return Object.keys(localStorage).some((key) => key.startsWith("guest "));
    },
    undefined,
    { polling: 1_000 },
  );
  await waitForStatus(ben, "Waiting", timeoutMs);
});
