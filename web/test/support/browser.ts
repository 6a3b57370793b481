import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, type BrowserContextOptions, chromium, type Locator, type Page } from "playwright-core";

/** Returns the path in the environment variable `variableName`, or else the first of `names` on PATH. */
export function findExecutable(variableName: string, ...names: string[]): string {
  const directories = process.env.PATH?.split(delimiter) ?? [];
  const candidates = names.flatMap((name) => directories.map((directory) => join(directory, name)));
  const path = process.env[variableName] ?? candidates.find(existsSync);
  if (!path) throw new Error(`${names.join(" or ")} is not on PATH: install it, or set ${variableName} to its path`);
  return path;
}

export function launchBrowser(extraArguments: string[] = []): Promise<Browser> {
  return chromium.launch({
    executablePath: findExecutable("CHROMIUM", "chromium"),
    // Throttle hidden tabs as a user's browser does, and reach the strictest level after 2 s instead of minutes.
    ignoreDefaultArgs: [
      "--disable-background-timer-throttling",
      "--disable-backgrounding-occluded-windows",
      "--disable-renderer-backgrounding",
    ],
    args: ["--enable-features=IntensiveWakeUpThrottling:grace_period_seconds/2", ...extraArguments],
  });
}

/** Uncaught errors, policy violations and requests to other hosts, of every page. */
export const pageProblems: string[] = [];

/** Opens a page with storage of its own, which makes it a new device. */
export async function openPage(browser: Browser, link: string, options: BrowserContextOptions = {}): Promise<Page> {
  const page = await browser.newPage(options);
  page.on("pageerror", (error) => pageProblems.push(String(error.stack)));
  page.on("console", (message) => {
    if (/Content Security Policy|^rollcall:/.test(message.text())) pageProblems.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(link).origin) pageProblems.push(`request to ${request.url()}`);
  });
  await page.goto(link);
  return page;
}

/** Joins by keyboard. */
export async function joinCall(page: Page, name: string): Promise<void> {
  await page.getByLabel("Your name").fill(name);
  await page.keyboard.press("Enter");
  await waitForStatus(page, "Connected", 10_000);
}

export async function waitForStatus(page: Page, label: string, timeout: number): Promise<void> {
  await page.getByRole("status").getByText(label, { exact: true }).waitFor({ timeout });
}

export async function sendMessage(page: Page, text: string): Promise<void> {
  await page.getByRole("textbox", { name: "Message" }).fill(text);
  await page.keyboard.press("Enter");
}

export function findMember(page: Page, userId: string): Locator {
  return page.locator(".member", { hasText: userId });
}

export function countBadges(page: Page, label: string): Promise<number> {
  return page.locator(".member .badge").getByText(label, { exact: true }).count();
}

export function findButton(page: Page, name: string): Locator {
  return page.getByRole("button", { name, exact: true });
}

/** Uses the keyboard, because the call page ignores a quick second click at the same position. */
export function pressButton(page: Page, name: string): Promise<void> {
  return findButton(page, name).press("Enter");
}

/** Does nothing unless SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** Checks that no content is wider than a phone or a desktop, and saves a screenshot of each. */
export async function checkLayout(page: Page, name: string): Promise<void> {
  const viewports = { phone: { width: 360, height: 760 }, desktop: { width: 1200, height: 720 } };
  for (const [size, viewport] of Object.entries(viewports)) {
    await page.setViewportSize(viewport);
    const overflowing = await page
      .locator("html, body, main, dialog[open]")
      .evaluateAll((elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).length);
    assert.equal(overflowing, 0, `${name} is too wide at ${size} width`);
    await saveScreenshot(page, `${name}-${size}`);
  }
}
