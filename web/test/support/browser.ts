import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, type BrowserContextOptions, chromium, type Locator, type Page } from "playwright-core";

export function launchBrowser(extraArguments: string[] = []): Promise<Browser> {
  const directories = process.env.PATH?.split(delimiter) ?? [];
  const executablePath =
    process.env.CHROMIUM ?? directories.map((directory) => join(directory, "chromium")).find(existsSync);
  if (!executablePath) throw new Error("chromium is not on PATH: install it, or set CHROMIUM to its path");
  return chromium.launch({
    executablePath,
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
