// Chromium for the console's tests. A test fails if its page throws, or calls another host.

import assert from "node:assert/strict";
import { after, afterEach } from "node:test";
import { chromium } from "playwright-core";
import { succeed } from "./cluster.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? (await succeed("which", ["chromium"])).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
export const complaints = [];
after(() => browser.close());
afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(complaints.splice(0), []);
});

export async function signIn(url, address, token) {
  const page = await browser.newPage({
    viewport: { width: 1180, height: 860 },
    // The browser does not know the cluster's own authority.
    ignoreHTTPSErrors: true,
  });
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on(
    "console",
    (line) => /Content Security/.test(line.text()) && complaints.push(line.text()),
  );
  page.on("request", (call) => call.url().includes(url) || complaints.push(call.url()));
  await page.goto(`${url}/${address}`);
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

export async function shownAsTsv(page) {
  await page.locator("#permalink").waitFor();
  return `${(await page.locator("#answer tr").allInnerTexts()).join("\n")}\n`;
}

export const link = (sql) => `#sql?${new URLSearchParams({ sql })}`;
