// Drives the console in Chromium. With SCREENSHOTS set to a folder, leaves a picture of each page.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";
import { demo, scratch, seqshard, succeed } from "./cluster.js";

const { dir, url, token, output } = await demo();
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? (await succeed("which", ["chromium"])).trim(),
  args: ["--disable-gpu", "--disable-quic"],
});
const complaints = [];
after(() => browser.close());
afterEach(() => assert.deepEqual(complaints.splice(0), []));

async function open(address = "", withToken = token) {
  const page = await browser.newPage({ viewport: { width: 1180, height: 860 } });
  page.on("pageerror", (error) => complaints.push(error.message));
  page.on(
    "console",
    (line) => /Content Security/.test(line.text()) && complaints.push(line.text()),
  );
  page.on("request", (call) => call.url().includes(url) || complaints.push(call.url()));
  await page.goto(`${url}/${address}`);
  await page.getByLabel("Token").fill(withToken);
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}

async function shoot(page, name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  }
}

async function shownAsTsv(page) {
  await page.locator("#permalink").waitFor();
  return `${(await page.locator("#answer tr").allInnerTexts()).join("\n")}\n`;
}

const link = (sql) => `#sql?${new URLSearchParams({ sql })}`;

test("a wrong token is refused", async () => {
  const page = await open("", "wrong");

  assert.match(await page.getByRole("alert").innerText(), /does not know the token/);
  assert.ok(await page.getByLabel("Token").isVisible());
});

test("the census form runs the SQL that it shows, plots it and downloads it", async () => {
  const page = await open();
  await page.getByLabel("Motif").fill("TATAWAWRGC");
  await page.getByLabel("Mismatches").fill("1");
  await page.getByLabel("Inside track").selectOption("promoter");
  await page.getByLabel("Samples with tags").fill("lung, ");
  assert.equal(await page.locator("#tag-choices [value='lung, treated']").count(), 1);
  await page.getByLabel("Samples with tags").fill("lung");
  await page.getByRole("button", { name: "Count hits" }).click();

  const expected = await seqshard("query", await page.locator("#census-sql").innerText());
  assert.equal(await shownAsTsv(page), expected);
  assert.equal(
    await page.locator("svg g").first().locator("circle").count(),
    expected.split("\n").length - 2,
  );
  await shoot(page, "census");

  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download" }).click();
  assert.equal(await readFile(await (await download).path(), "utf8"), expected);
});

test("a census lists the samples that have no hits", async () => {
  const page = await open();
  await page
    .getByLabel("Motif")
    .fill(output.match(/motif = '(\w+)'/)[1].replace(/.{12}/, "G".repeat(12)));
  await page.getByLabel("Samples with tags").fill("lung");
  await page.getByRole("button", { name: "Count hits" }).click();

  const zeros =
    "SELECT sample, 0 AS hits FROM samples WHERE tagged(sample, 'lung') ORDER BY sample";
  assert.equal(await shownAsTsv(page), await seqshard("query", zeros));
});

test("a median counts the samples with no hits, or is not drawn", async () => {
  const page = await open(
    link("SELECT sample, 1 AS hits FROM samples WHERE tagged(sample, 'lung', 'treated')"),
  );
  const all = page.locator("svg g").first();
  assert.match(await all.locator("text").textContent(), /^all \(\d+ of 40\)$/);
  assert.equal(await all.locator(".median").count(), 0);

  await page.getByRole("link", { name: "Census" }).click();
  await page.getByLabel("Motif").fill("ACGTTGCATGCCGATAGGCTAACG");
  await page.getByRole("button", { name: "Count hits" }).click();
  await page.getByText("all (40)").waitFor();
  assert.equal(
    await all.locator(".median").getAttribute("x1"),
    await page.locator("svg .grid").first().getAttribute("x1"),
  );
});

test("a changed form takes its old answer away", async () => {
  const page = await open();
  await page.getByLabel("Motif").fill("TATAWAWRGC");
  await page.getByRole("button", { name: "Count hits" }).click();
  await shownAsTsv(page);
  await page.getByLabel("Mismatches").fill("1");
  assert.ok(await page.locator("#result").isHidden());

  await page.getByRole("link", { name: "Edit as SQL" }).click();
  await shownAsTsv(page);
  await page.getByLabel("Version").fill("1");
  assert.ok(await page.locator("#result").isHidden());
});

test("a link repeats its query at its version, and a sample's text stays text", async () => {
  const first = await open(link("SELECT count(*) AS n FROM samples"));
  const before = await shownAsTsv(first);
  const permalink = await first.locator("#permalink").getAttribute("href");
  const markup = "<img onerror>";
  await writeFile(join(scratch, "one.fa"), ">chr1\nACGTACGTAC\n");
  await writeFile(join(scratch, "one.tsv"), `sample\tfasta\tnote\nlater\tone.fa\t${markup}\n`);
  await seqshard("load", "one.tsv");

  const second = await open(permalink);
  assert.equal(await shownAsTsv(second), before);

  await second.getByRole("link", { name: "Samples" }).click();
  await second.getByText("41 of 41 samples").waitFor();
  await shoot(second, "samples");
  await second.getByLabel("Find").fill("onerror");
  assert.ok((await second.locator("#sample-list tbody").innerText()).includes(markup));
  assert.equal(await second.locator("img").count(), 0);
});

test("a census does not count 0 for a sample that lacks the track", async () => {
  const page = await open();
  await page.getByLabel("Motif").fill("G".repeat(24));
  await page.getByLabel("Inside track").selectOption("promoter");
  await page.getByRole("button", { name: "Count hits" }).click();

  assert.doesNotMatch(await shownAsTsv(page), /later/);
  await page.getByText("40 rows from version 2").waitFor();
});

test("a slow download is named for the version that it holds", async () => {
  const page = await open(`${link("SELECT count(*) AS n FROM samples")}&version=1`);
  const first = await shownAsTsv(page);
  const held = [];
  await page.route(/format=csv/, (route) => held.push(route));
  await page.getByLabel("Format").selectOption("csv");
  await page.getByRole("button", { name: "Download" }).click();
  await page.getByLabel("Version").fill("2");
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByText("from version 2").waitFor();

  const arrives = page.waitForEvent("download");
  await held[0].continue();
  const download = await arrives;
  assert.equal(download.suggestedFilename(), "seqshard-version-1.csv");
  assert.equal((await readFile(await download.path(), "utf8")).replaceAll("\r", ""), first);
});

test("a mistake in the SQL is explained", async () => {
  const page = await open(link("SELECT sample FROM samples WHERE tagged(sample, 'lugn')"));

  assert.match(await page.getByRole("alert").innerText(), /Did you mean "lung"/);
  await shoot(page, "sql");
});

test("a listing too long for the page says that it was cut off", async () => {
  const page = await open(link("SELECT sample, chrom_start FROM matches WHERE motif = 'A'"));

  await page.getByText("Stopped after").waitFor();
  assert.equal(await page.locator("#answer tbody tr").count(), 1000);
});

test("the cluster page shows nodes and ranges", async () => {
  const page = await open("#cluster");

  await page.getByText("The cluster is whole.").waitFor();
  assert.equal(await page.getByRole("cell", { name: "up, voter" }).count(), 3);
  assert.ok((await page.getByRole("cell", { name: "suffix" }).count()) > 0);
  await shoot(page, "cluster");
});

test("the cluster page stops vouching for a cluster whose serving node is paused or dead", async () => {
  const page = await open("#cluster");
  const whole = page.getByText("The cluster is whole.");
  const node = Number(await readFile(join(dir, "node-0.pid"), "utf8"));
  await whole.waitFor();

  process.kill(node, "SIGSTOP");
  try {
    await page.getByText("The node does not answer.").waitFor();
    assert.equal(await whole.count(), 0);
  } finally {
    process.kill(node, "SIGCONT");
  }
  await whole.waitFor();

  process.kill(node, "SIGKILL");
  await page.getByText("The node cannot be reached.").waitFor();
  assert.equal(await whole.count(), 0);
});
