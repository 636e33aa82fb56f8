// Drives the console in Chromium. With SCREENSHOTS set to a folder, leaves a picture of each page.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { readAnswer } from "../src/main/resources/console/answer.js";
import { complaints, link, shownAsTsv, signIn } from "./browser.js";
import { demo, launcher, run, scratch, seqshard } from "./cluster.js";

const { dir, url, token, output } = await demo();
const open = (address = "", withToken = token) => signIn(url, address, withToken);

async function shoot(page, name) {
  if (process.env.SCREENSHOTS) {
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
  }
}

test("a wrong token is refused", async () => {
  const page = await open("", "wrong");

  assert.match(await page.getByRole("alert").innerText(), /does not know the token/);
  assert.ok(await page.getByLabel("Token").isVisible());

  const editor = await open("#sql", "wrong");
  assert.match(await editor.getByRole("alert").innerText(), /does not know the token/);
  assert.ok(await editor.locator("#sql").isHidden());
});

test("known bug: a stranger who takes the node's port can read the tab's token", async () => {
  const page = await open(link("SELECT 1"));
  await shownAsTsv(page);

  const body = "<script>document.write(sessionStorage.token)</script>";
  await page.route("**", (route) => route.fulfill({ contentType: "text/html", body }));
  await page.reload();

  assert.equal(await page.locator("body").innerText(), token);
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
  const sql = "SELECT 'c' AS chrom, 0 AS chrom_start, count(*) AS chrom_end FROM samples";
  const page = await open(`${link(sql)}&version=1`);
  await shownAsTsv(page);
  const held = [];
  await page.route(/format=bed/, (route) => (held.length ? route.continue() : held.push(route)));
  await page.getByLabel("Format").selectOption("bed");
  await page.getByRole("button", { name: "Download" }).click();
  await page.getByLabel("Version").fill("2");
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByText("from version 2").waitFor();

  const arrives = page.waitForEvent("download");
  await held[0].continue();
  const download = await arrives;
  assert.equal(download.suggestedFilename(), "seqshard-version-1.bed");
  assert.equal(
    await readFile(await download.path(), "utf8"),
    await seqshard("query", "--format", "bed", "--at", "1", sql),
  );
});

test("an old version is shown as old, and an admin can pin it", async () => {
  const address = `${link("SELECT count(*) AS n FROM samples")}&version=1`;
  const reader = await open(address, (await seqshard("token", "add", "ana")).trim());
  await reader.getByText("Version 1 is old").waitFor();
  await reader.getByText("kept until 30 days after").waitFor();
  await reader.getByRole("button", { name: "Pin this version" }).click();
  assert.match(await reader.getByRole("alert").innerText(), /versions --pin link-1 --at 1/);

  const page = await open(address);
  await page.getByRole("button", { name: "Pin this version" }).click();
  await page.getByText("Pinned as link-1").waitFor();
  await shoot(page, "old");
  const { stdout, stderr } = await run(launcher, ["versions", "--days", "45"]);
  assert.match(stdout, /^1\t20\S+\tlink-1$/m);
  assert.match(stderr, /newest 10, those of the last 45 days/);
  const alone = await run(launcher, ["versions", "--keep", "11"]);
  assert.match(alone.stderr, /newest 11, and the pinned ones/);
  const kept = await run(launcher, ["versions", "--keep", "12", "--days", "45"]);
  assert.match(kept.stderr, /newest 12, those of the last 45 days/);

  await page.getByRole("link", { name: "Run on version 2" }).click();
  await page.getByText("from version 2").waitFor();
  assert.ok(await page.locator("#old").isHidden());
});

test("a link to the present address runs its query", async () => {
  const page = await open("#sql");
  await page.route(
    "**/v1/query?*",
    (route) => route.continue({ url: `${route.request().url()}&version=1` }),
    { times: 1 },
  );
  await page.locator("textarea").fill("SELECT count(*) AS n FROM samples");
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByRole("link", { name: "Run on version 2" }).click();
  await page.getByText("from version 2").waitFor();
});

test("an answer is shown though its plot and its age cannot be had", async () => {
  const sql = "SELECT sample, bases FROM samples ORDER BY sample";
  const page = await open("#sql");
  await page.route(/v1\/versions|v1\/query.*version=/, (route) => route.fulfill({ status: 503 }));
  await page.locator("textarea").fill(sql);
  await page.getByRole("button", { name: "Run" }).click();

  assert.equal(await shownAsTsv(page), await seqshard("query", sql));
  assert.match(await page.locator("#answer p").innerText(), /There is no plot/);
  assert.ok(await page.locator("#age").isHidden());
});

test("a motif that is too long is refused, and not cut", async () => {
  const page = await open();
  // Unlike focus, a click waits until signing in has shown the form.
  await page.getByLabel("Motif").click();
  await page.keyboard.insertText("ACGT".repeat(300));
  await page.getByRole("button", { name: "Count hits" }).click();

  assert.equal((await page.getByLabel("Motif").inputValue()).length, 1200);
  assert.match(await page.getByRole("alert").innerText(), /1,?000/);
});

test("a held key changes the address seldom, and it ends as the editor does", async () => {
  const page = await open("#sql");
  await page.locator("textarea").waitFor();
  const changes = await page.locator("textarea").evaluate((editor) => {
    let count = 0;
    const replace = history.replaceState.bind(history);
    history.replaceState = (...state) => ++count && replace(...state);
    for (let n = 1; n <= 300; n++) {
      editor.value = `SELECT ${n}`;
      editor.dispatchEvent(new Event("input", { bubbles: true }));
    }
    return count;
  });

  assert.ok(changes < 10, `${changes} changes`);
  await page.waitForURL(/SELECT\+300/);
});

test("a search for a number does not find the end of another", async () => {
  const page = await open("#samples");
  await page.locator("#sample-list table").waitFor();
  const finds = async (term) => {
    await page.getByLabel("Find").fill(term);
    return (await page.locator("#sample-list td:first-child").allInnerTexts()).includes("S00012");
  };

  assert.ok(await finds("12"));
  assert.ok(!(await finds("2")));
});

test("an answer of more letters than a text can hold is cut off", async () => {
  const row = Buffer.from(`["${"A".repeat(1_000_000)}"],`);
  const start = Buffer.from('{"columns":[{"name":"s","type":"text"}],"rows":[');

  const { rows, whole } = await readAnswer([
    start,
    ...Array(600).fill(row),
    Buffer.from("[null]]}"),
  ]);

  assert.ok(!whole && rows.length >= 200);
});

test("the list of samples is in order, though the node sorts nothing", async () => {
  const page = await open("#sql");
  const asked = page.waitForRequest("**/v1/query?*");
  await page.getByRole("link", { name: "Samples" }).click();
  await page.locator("#sample-list table").waitFor();

  assert.doesNotMatch((await asked).postData(), /ORDER BY/);
  const names = await page.locator("#sample-list td:first-child").allInnerTexts();
  assert.equal(
    ["sample", ...names, ""].join("\n"),
    await seqshard("query", "SELECT sample FROM samples ORDER BY 1"),
  );
});

test("a search for several tags finds the samples that have them all", async () => {
  const page = await open("#samples");
  await page.getByText("41 of 41 samples").waitFor();
  await page.getByLabel("Find").fill("Treated, lung");

  const names = await page.locator("#sample-list td:first-child").allInnerTexts();
  const both = "SELECT sample FROM samples WHERE tagged(sample, 'lung', 'treated') ORDER BY 1";
  assert.equal(["sample", ...names, ""].join("\n"), await seqshard("query", both));
});

test("edited SQL is in the address, and a reload runs it only if it had been run", async () => {
  const page = await open(link("SELECT 1 AS n"));
  await shownAsTsv(page);
  await page.locator("textarea").fill("SELECT '#&+%' AS n");
  await page.reload();
  assert.equal(await page.locator("textarea").inputValue(), "SELECT '#&+%' AS n");
  assert.ok(await page.locator("#result").isHidden());

  await page.getByRole("button", { name: "Run" }).click();
  assert.equal(new URL(page.url()).hash, link("SELECT '#&+%' AS n"));
  await page.reload();
  assert.equal(await shownAsTsv(page), "n\n#&+%\n");
});

test("a download shows its progress, and stopping it ends its query", async () => {
  const endless =
    "SELECT a.locus FROM matches a, regions b WHERE a.motif = 'A' AND b.chrom_start < 90000";
  const page = await open(link(endless));
  page.on("download", () => complaints.push("part of an answer was saved"));
  await page.getByRole("button", { name: "Download" }).click();
  await page.getByText(/Downloading \S+: [1-9]/).waitFor();
  await page.getByRole("button", { name: "Stop" }).click();
  await page.locator("#saving").waitFor({ state: "hidden" });

  await page.getByRole("link", { name: "Cluster" }).click();
  await page.locator(".card", { hasText: "Running queries" }).getByText("None.").waitFor();
});

test("an error late in a listing gives its cause", async () => {
  const page = await open(
    link(`SELECT locus, 1 / (n - 60000) FROM (SELECT locus, row_number() OVER () AS n
      FROM (SELECT locus FROM matches WHERE motif = 'A' LIMIT 70000))`),
  );

  assert.match(await page.getByRole("alert").innerText(), /incomplete.*divides by zero/);
});

test("small values get an axis that fits them", async () => {
  const page = await open(link("SELECT sample, bases * 4e-6 / max(bases) OVER () FROM samples"));
  await shownAsTsv(page);

  const ticks = await page.locator("svg > text").allTextContents();
  assert.deepEqual(ticks.slice(0, 5), ["0", "1E-6", "2E-6", "3E-6", "4E-6"]);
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

test("the cluster page says that a silent node's queries are not listed", async () => {
  const page = await open("#cluster");
  const node = Number(await readFile(join(dir, "node-1.pid"), "utf8"));
  await page.getByText("The cluster is whole.").waitFor();

  process.kill(node, "SIGSTOP");
  try {
    await page.getByText("Those on nodes that are down may be missing.").waitFor();
  } finally {
    process.kill(node, "SIGCONT");
  }
  await seqshard("status", "--wait", "120");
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
