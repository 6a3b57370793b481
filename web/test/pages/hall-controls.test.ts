// The page's features around a meeting: guest links, refusals, settings, private messages, invitations and owners.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { Deferred } from "../../src/events.js";
import { checkLayout, findButton, findMember, sendMessage, waitForStatus } from "../support/browser.js";
import {
  confirmAction,
  findRow,
  getRoomId,
  pressVisible,
  shareGuestLink,
  startHallSuite,
  timeoutMs,
} from "../support/hall.js";

const { cluster, createVisitors } = await startHallSuite();

test("a guest is told why a knock or a link is refused", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Zoning");
  await pressVisible(chair, "Open the call");
  const link = await shareGuestLink(chair, 5_000);
  const [ana, ben] = [await visitors.enterAsGuest(link, "Ana"), await visitors.enterAsGuest(link, "Ben")];
  await chair.getByText("2 waiting").waitFor();
  await chair.getByLabel("Search the waiting room").fill("ANA");
  await pressVisible(chair, "Refuse these");
  await confirmAction(chair, "Refuse");
  await ana.getByRole("alert").getByText("A moderator did not admit you").waitFor();
  await chair.getByText("1 waiting").waitFor();
  await pressVisible(ben, "Stop waiting");
  await chair.getByText("0 waiting").waitFor();

  await pressVisible(ben, "Join again");
  await chair.getByLabel("Search the waiting room").fill("");
  await pressVisible(findRow(chair, "Waiting room", "Ben"), "Admit");
  await waitForStatus(ben, "Listening", timeoutMs);
  await pressVisible(chair, "Guest links");
  await chair.getByText("Used 2 of 5,000 times").waitFor();
  await checkLayout(chair, "guest-links");
  await pressVisible(chair, "Revoke");
  await chair.getByText("This server has no link").waitFor();
  for (const [badLink, expected] of [
    [link, "This guest link has been revoked"],
    [link.slice(0, -4), "This link is incomplete or damaged"],
  ] as const) {
    await (await visitors.enterAsGuest(badLink, "Dana")).getByRole("alert").getByText(expected).waitFor();
  }
  await ben.reload();
  await waitForStatus(ben, "Listening", timeoutMs);
});

test("a resident's private message is answered, and a recorder is announced", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Schools");
  await pressVisible(chair, "Open the call");
  const roomId = getRoomId(await shareGuestLink(chair));
  const carol = await visitors.openAccount(1, "Carol Lindqvist", roomId);
  const recorder = await visitors.openAccount(2, "Archive", roomId, "recorder");
  for (const page of [carol, recorder]) {
    await pressVisible(page, "Join");
    await waitForStatus(page, "Listening", timeoutMs);
  }
  await carol.getByText(/This call is recorded or transcribed by .Archive/).waitFor();
  await findMember(chair, "Archive").getByText("Recorder", { exact: true }).waitFor();

  await sendMessage(carol, "A <i>question</i>");
  await chair.locator(".message", { hasText: "A <i>question</i>" }).getByText("To the moderators").waitFor();
  await pressVisible(chair, "Reply");
  await sendMessage(chair, "An answer");
  await carol.locator(".message", { hasText: "An answer" }).getByText("Only to you").waitFor();
  await chair.getByLabel("Recipient").selectOption("To everyone");
  await sendMessage(chair, "An announcement");
  await recorder.getByText("An announcement").waitFor();
  assert.equal(await recorder.locator(".message").count(), 1);

  await pressVisible(carol, "Raise hand");
  await pressVisible(findRow(chair, "Hands", "Carol"), "Lower");
  await findButton(carol, "Raise hand").waitFor();
  await pressVisible(chair, "Hang up");
  await carol.getByText("2 in the call").waitFor();
  await sendMessage(carol, "Anyone?");
  await carol.getByText("no other moderator is in the call").waitFor();
});

test("an invited moderator joins the closed hall, until a demotion", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Harbour");
  await pressVisible(chair, "Moderate");
  await chair.getByLabel("As a moderator").check();
  await chair.getByLabel("User to invite").fill("@emi:server2.test");
  await pressVisible(chair, "Invite");
  await findRow(chair, "Moderators below you", "@emi:server2.test").waitFor();
  const clerk = await visitors.openAccount(2, "Emi Tanaka");
  await pressVisible(findRow(clerk, "My rooms", "Harbour"), "Open");
  await pressVisible(clerk, "Join");
  await clerk.getByText("The call is closed: only moderators").waitFor();
  await pressVisible(chair, "Demote…");
  await confirmAction(chair, "Remove as moderator");
  await pressVisible(clerk, "Join again");
  await waitForStatus(clerk, "Not open yet", timeoutMs);
});

test("an invitation rings on another server, and the invitee becomes the room's owner", async (context) => {
  const visitors = createVisitors(context);
  const [alice, bob] = [await visitors.openAccount(0, "Alice Moreau"), await visitors.openAccount(1, "Farid Haddad")];
  await bob.getByText("You are in no room").waitFor();
  await alice.getByLabel("Name", { exact: true }).fill("Staff");
  await alice.getByLabel("Media server's URL").fill(cluster.description.media_url);
  await pressVisible(alice, "Create a meeting");
  await pressVisible(alice, "Join");
  await pressVisible(alice, "Moderate");
  await alice.getByLabel("Ring for a minute").check();
  await alice.getByLabel("User to invite").fill("@farid:server1.test");
  await pressVisible(alice, "Invite");
  await bob.getByText(/Alice Moreau.* is calling you to .Staff/).waitFor();
  await checkLayout(bob, "my-rooms");
  await pressVisible(bob, "Answer");
  await pressVisible(bob, "Join");
  await pressVisible(alice, "Close");
  await findMember(alice, "Farid Haddad").getByText("Decrypts").waitFor();

  for (const [action, confirmation] of [
    ["Make moderator", "Make moderator"],
    ["Transfer the room", "Transfer"],
  ] as const) {
    await findMember(alice, "Farid Haddad").press("Enter");
    await pressVisible(alice, action);
    await confirmAction(alice, confirmation);
    await findMember(alice, "Farid Haddad")
      .getByText(action === "Make moderator" ? "Moderator" : "Owner")
      .waitFor();
  }
  await pressVisible(bob, "Settings");
  await bob.getByRole("dialog").getByLabel("Media server's URL").fill("ftp://example.test");
  await pressVisible(bob, "Save");
  await bob.getByText(/refused this: .*sfu_url/).waitFor();
  await checkLayout(bob, "settings");
  await pressVisible(bob, "Cancel");
  await pressVisible(bob, "Settings");
  await bob.getByLabel("Room name").fill("Staff council");
  await bob.getByLabel("Who may speak").selectOption("Moderators, and whoever has the floor");
  await pressVisible(bob, "Save");
  await alice.getByRole("heading", { name: "Staff council" }).waitFor();

  await findMember(bob, "Alice Moreau").press("Enter");
  await checkLayout(bob, "member-actions");
  await pressVisible(bob, "Remove as moderator");
  await confirmAction(bob, "Remove as moderator");
  await waitForStatus(alice, "Listening", timeoutMs);
  assert.equal(await findButton(alice, "Moderate").count(), 0);
  await findMember(bob, "Alice Moreau").press("Enter");
  await pressVisible(bob, "Remove from room");
  await confirmAction(bob, "Remove");
  await alice.getByRole("alert").getByText("removed you from this room").waitFor();
});

test("a hand that is raised and lowered during a read of the queue does not stay listed", async (context) => {
  const visitors = createVisitors(context);
  const chair = await visitors.createHall("Parks");
  await pressVisible(chair, "Open the call");
  const roomId = getRoomId(await shareGuestLink(chair));
  const [carol, dan] = [await visitors.openAccount(0, "Carol", roomId), await visitors.openAccount(0, "Dan", roomId)];
  for (const page of [carol, dan]) {
    await pressVisible(page, "Join");
    await waitForStatus(page, "Listening", timeoutMs);
  }
  await chair.getByText("No hand is raised.").waitFor({ state: "attached" });
  const interception = new Deferred<Route>();
  await chair.route("**/ListHands*", (route) => interception.resolve(route), { times: 1 });
  await pressVisible(carol, "Raise hand");
  const route = await interception.promise;
  await pressVisible(dan, "Raise hand");
  await chair.getByText("2 raised").waitFor();
  const response = await route.fetch();
  await pressVisible(dan, "Lower hand");
  await chair.getByText("1 raised").waitFor();
  await route.fulfill({ response });
  await findRow(chair, "Hands", "Carol").waitFor();
  await findRow(chair, "Hands", "Dan").waitFor({ state: "detached" });
});
