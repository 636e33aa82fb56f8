// Drives the console of one node over TLS, with awkward data and with things going wrong.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { request } from "node:https";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { link, shownAsTsv, signIn } from "./browser.js";
import { claim, launcher, scratch, succeed } from "./cluster.js";

const HOST = "127.0.0.1";

async function listen(server, port = 0) {
  await once(server.listen(port, HOST), "listening");
  return server.address().port;
}

/** Below the ports that the system gives out, which another test could get before the node starts. */
async function freePort() {
  for (let port = 19_000; ; port++) {
    const probe = createServer();
    if ((await claim(port)) && (await listen(probe, port).catch(() => false))) {
      await once(probe.close(), "close");
      return port;
    }
  }
}

const [port, peerPort] = [await freePort(), await freePort()];

const dir = join(scratch, "node");
const url = `https://${HOST}:${port}`;
const options = `--create --copies 1 --tls --host ${HOST} --port ${port} --peer-port ${peerPort}`;
const node = spawn(launcher, ["node", "--dir", dir, ...options.split(" ")], {
  env: { ...process.env, SEQSHARD_HOME: scratch, SEQSHARD_AOT: "off" },
  stdio: "ignore",
});
const ended = once(node, "exit");
process.prependListener("exit", () => node.kill("SIGKILL"));
after(() => node.kill("SIGKILL") && ended);

async function ask(path, method, body = "") {
  const ca = await readFile(join(dir, "ca.pem"));
  const headers = {
    Authorization: `Bearer ${(await readFile(join(dir, "token"), "utf8")).trim()}`,
  };
  const [response] = await once(request(url + path, { method, ca, headers }).end(body), "response");
  const answer = await text(response);
  assert.equal(response.statusCode, 200, answer);
  return answer;
}

while ((await ask("/ready", "GET").catch(() => null)) === null) {
  assert.equal(node.exitCode, null, "The node did not start.");
  await setTimeout(200);
}
const token = (await readFile(join(dir, "token"), "utf8")).trim();
const env = { SEQSHARD_URL: url, SEQSHARD_CA: join(dir, "ca.pem"), SEQSHARD_TOKEN: token };
const seqshard = (...args) => succeed(launcher, args, env);

const LONG = "cohort_of_the_year_202";
const NOTE = 'a;b=c 5% "q" \\ ]';
await writeFile(join(scratch, "hit.fa"), ">chr1\nTTGATTACAGATTACACC\n");
await writeFile(join(scratch, "miss.fa"), ">chr1\nTTTTTTTTTTTTTTTTTT\n");
await writeFile(join(scratch, "peak.bed"), "chr1\t0\t18\n");
await writeFile(
  join(scratch, "sheet.tsv"),
  `sample\tfasta\ttags\ttrack:peak\tnote
s1\thit.fa\tlung,female,${LONG}4\tpeak.bed\t${NOTE}
s2\tmiss.fa\tlung,female,${LONG}5\t\tfemale
s3\thit.fa\tLung,all\t\t
s4\thit.fa\tliver,female\t\t
`,
);
await seqshard("load", "sheet.tsv");

const open = (address = "", withToken = token) => signIn(url, address, withToken);
const press = (page, name) => page.getByRole("button", { name }).click();
const follow = (page, name) => page.getByRole("link", { name, exact: true }).click();
const isQuery = ({ pathname }) => pathname.endsWith("/v1/query");
const noQuorum = (route) =>
  route.fulfill({ status: 503, json: { error: { code: "NO_QUORUM", message: "No quorum." } } });

async function plotted(page) {
  await shownAsTsv(page);
  return {
    labels: await page.locator("svg g text").allTextContents(),
    medians: await page.locator("svg .median").count(),
  };
}

async function downloaded(page, format, encoding = "utf8") {
  await page.getByLabel("Format").selectOption(format);
  const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Download")]);
  return readFile(await download.path(), encoding);
}

async function found(page, terms) {
  await page.getByLabel("Find").fill(terms);
  return page.locator("#sample-list td:first-child").allInnerTexts();
}

for (const [zeros, all] of [
  [true, "all (2)"],
  [false, "all (1 of 2)"],
]) {
  test(`a census plots ${all} from its form, its link and the editor`, async () => {
    const page = await open();
    await page.getByLabel("Motif").fill("GATTACAGATTACA");
    await page.getByLabel("Samples with tags").fill("lung, female");
    await page.getByLabel("Include samples with no hits").setChecked(zeros);
    await press(page, "Count hits");
    const first = await plotted(page);
    assert.equal(first.labels[0], all);

    const linked = await open(await page.locator("#permalink").getAttribute("href"));
    assert.deepEqual(await plotted(linked), first);
    await follow(page, "Edit as SQL");
    await page.locator("textarea").waitFor();
    assert.deepEqual(await plotted(page), first);
  });
}

test("a search takes no tag for a part of another, or for one of another case", async () => {
  const page = await open("#samples");
  await page.getByText("4 of 4 samples").waitFor();

  assert.deepEqual(await found(page, "lung, male"), []);
  assert.deepEqual(await found(page, "lung"), ["s1", "s2"]);
  assert.deepEqual(await found(page, "Lung"), ["s3"]);
  assert.deepEqual(await found(page, "LIVER"), ["s4"]);
  assert.deepEqual(await found(page, "pea, note=a;b"), ["s1"]);
});

/** Opens a query whose next run picks another row, as a LIMIT without ORDER BY may. */
async function openUnsteady() {
  const sql = (sample) =>
    `SELECT sample AS chrom, 0 AS chrom_start, 1 AS chrom_end FROM samples WHERE sample = '${sample}'`;
  const page = await open(link(sql("s1")));
  await shownAsTsv(page);
  await page.route(isQuery, (route) => route.continue({ postData: sql("s2") }));
  return page;
}

test("a download holds the rows on the screen", async () => {
  const page = await openUnsteady();

  for (const format of ["tsv", "csv", "json", "bed", "arrow"]) {
    assert.match(await downloaded(page, format), /s1/);
  }
});

/** One text, on each of 4^n rows. */
const manyRows = (
  n,
) => `SELECT a.sample AS chrom, 0 AS chrom_start, row_number() OVER () AS chrom_end,
  '${"é".repeat(40)}' AS name FROM ${[..."abcdefghi"].slice(0, n).map((name) => `samples ${name}`)}`;

test("a download of over 200,000 rows holds the rows on the screen", async () => {
  const sql = (chrom) => `${manyRows(9)} ORDER BY chrom_end`.replace("a.sample", `'${chrom}'`);
  const page = await open(link(sql("first")));
  await page.getByText("Stopped after 200,001 rows").waitFor();
  await page.route(isQuery, (route) => route.continue({ postData: sql("second") }));

  const file = await downloaded(page, "tsv");
  assert.ok(file.startsWith(await shownAsTsv(page)), "The screen shows other rows.");
  assert.ok(file === (await ask("/v1/query", "POST", sql("second"))), "The file is not whole.");
  assert.match(await page.locator("#summary").innerText(), /Stopped after 200,001 rows/);
});

/** One row of over two million letters. */
const hugeRow = (chrom) => `SELECT '${chrom}' AS chrom, 0 AS chrom_start, 1 AS chrom_end,
  ${Array(260).fill("x")} FROM (SELECT '${"A ".repeat(4000)}A' AS x)`;

test("a download of a huge row holds the row on the screen", async () => {
  const page = await open(link(hugeRow("first")));
  await page.locator("#permalink").waitFor();
  let sql;
  await page.route(isQuery, (route) => route.continue({ postData: sql }));

  for (const format of ["tsv", "csv", "bed", "arrow"]) {
    sql = hugeRow(format);
    const file = await downloaded(page, format);
    await page.locator("#permalink").waitFor();
    assert.equal(await page.locator("#answer td").first().textContent(), format);
    assert.ok(file === (await ask(`/v1/query?format=${format}`, "POST", sql)), format);
  }
});

test("a download that runs its query again leaves a later answer on the screen", async () => {
  const page = await open(link(hugeRow("first")));
  await page.locator("#permalink").waitFor();
  const calls = new EventEmitter();
  await page.route(/format=tsv/, (route) => calls.emit("held", route));
  const file = downloaded(page, "tsv");
  const [route] = await once(calls, "held");
  await page.locator("textarea").fill("SELECT 'later' AS x");
  await press(page, "Run");
  assert.equal(await shownAsTsv(page), "x\nlater\n");
  await route.continue();

  assert.ok((await file).includes("first"));
  assert.equal(await shownAsTsv(page), "x\nlater\n");
});

test("an answer that is converted in several pieces makes one file", async () => {
  const sql = `${manyRows(7)} ORDER BY chrom_end`.replace("a.sample", "'c'");
  const page = await open(link(sql));
  await shownAsTsv(page);
  for (const format of ["tsv", "csv", "bed"]) {
    assert.equal(
      await downloaded(page, format),
      await ask(`/v1/query?format=${format}`, "POST", sql),
    );
  }

  const arrow = await downloaded(page, "arrow", "latin1");
  const end = "\xff\xff\xff\xff\0\0\0\0";
  assert.equal(arrow.split("chrom_start").length - 1, 1);
  assert.equal(arrow.split("\xc3\xa9".repeat(40)).length - 1, 4 ** 7);
  assert.ok(arrow.endsWith(end) && arrow.length % 8 === 0);
  assert.ok(!arrow.includes(`${end}\xff\xff\xff\xff`));
});

test("the page saves the same files as the node gives", async () => {
  const values = `NULL, '', ' =1', '-', '-1e5', '-x', '@a', 'a\tb\nc\\', 'é😀', '[1,"', '007', TRUE,
    9007199254740993, -1, 1e0, 0e0, 1e7, 1.5e-5, 1e-6, 1e15, -0.25, '-.', '+e5', '-Infinity',
    CAST('-Infinity' AS DOUBLE)`;
  for (const sql of [
    `SELECT *, ${values} FROM samples ORDER BY sample`,
    `SELECT attributes['note'] AS "=a,b" FROM samples ORDER BY sample`,
    "SELECT locus, attributes, score FROM regions",
    "SELECT sample, bases FROM samples WHERE bases < 0",
  ]) {
    const page = await open(link(sql));
    await shownAsTsv(page);
    for (const format of ["tsv", "csv", "json", "arrow"]) {
      assert.equal(
        await downloaded(page, format),
        await ask(`/v1/query?format=${format}`, "POST", sql),
      );
    }
  }
});

test("a search shows no samples when they could not be read", async () => {
  const page = await open("#samples");
  await page.getByText("4 of 4 samples").waitFor();
  await page.route(isQuery, noQuorum);
  await follow(page, "SQL");
  await page.locator("textarea").waitFor();
  await follow(page, "Samples");
  await page.getByText("No quorum.").waitFor();
  await page.getByLabel("Find").fill("lung");

  assert.equal(await page.locator("#sample-list").innerText(), "");
  assert.ok(await page.getByText("No quorum.").isVisible());
});

test("the census form gets its tracks once an outage is over", async () => {
  const page = await open("#sql");
  await page.locator("textarea").waitFor();
  await page.route("**/v1/names", noQuorum);
  await follow(page, "Census");
  await page.getByText("No quorum.").waitFor();
  await page.unroute("**/v1/names");

  await page.getByLabel("Inside track").selectOption("peak");
  assert.ok(await page.getByText("No quorum.").isHidden());
});

test("a revoked token leaves nothing but the sign-in form", async () => {
  const page = await open("#samples", (await seqshard("token", "add", "ana")).trim());
  await page.getByText("4 of 4 samples").waitFor();
  await follow(page, "SQL");
  await press(page, "Run");
  assert.match(await shownAsTsv(page), /liver/);
  await seqshard("token", "revoke", "ana");
  await press(page, "Download");
  await page.getByLabel("Token").waitFor();

  assert.doesNotMatch(await page.content(), /liver/);
  assert.match(await page.getByRole("alert").innerText(), /token/);
});

test("a silent node is reported during a query and in Samples, until it answers", async () => {
  const editor = await open("#sql");
  const samples = await open("#sql");
  const pages = [editor, samples];
  await Promise.all(pages.map((page) => page.locator("textarea").waitFor()));

  node.kill("SIGSTOP");
  try {
    await press(editor, "Run");
    await follow(samples, "Samples");
    await Promise.all(pages.map((page) => page.getByText("is silent").waitFor()));
  } finally {
    node.kill("SIGCONT");
  }
  await Promise.all(pages.map((page) => page.getByText("is silent").waitFor({ state: "hidden" })));
  while ((await ask("/v1/names", "GET").catch(() => null)) === null) {
    await setTimeout(200);
  }
});

test("NULL, empty text and attributes are shown as they are", async () => {
  const page = await open(
    link("SELECT NULL, '', 'NULL', attributes FROM samples WHERE sample = 's1'"),
  );
  await shownAsTsv(page);

  assert.deepEqual(await page.locator("#answer td").allInnerTexts(), [
    "NULL",
    "",
    "NULL",
    `note=${NOTE}`,
  ]);
  assert.equal(await page.locator("#answer .null").count(), 1);
});

test("a plot keeps large integers exact", async () => {
  const page = await open(link("SELECT sample, 9007199254740993 AS n FROM samples ORDER BY 1"));

  assert.match(await shownAsTsv(page), /s1\t9007199254740993/);
  assert.equal(await page.locator("circle title").first().textContent(), "s1: 9007199254740993");
});

test("a plot's labels tell all its rows apart", async () => {
  const { labels } = await plotted(await open(link("SELECT sample, bases FROM samples")));

  assert.deepEqual(
    labels.filter((label) => /all|cohort/.test(label)),
    ["all (4)", '"all" (1)', `${LONG}4 (1)`, `${LONG}5 (1)`],
  );
});

test("text that looks like a number is not plotted", async () => {
  const page = await open(link("SELECT sample, '007' AS code FROM samples"));

  assert.match(await shownAsTsv(page), /s1\t007/);
  assert.equal(await page.locator("figure").count(), 0);
});

test("the cluster page says whose queries it lists", async () => {
  const page = await open("#cluster");
  const card = page.locator(".card", { hasText: "Running queries" });

  assert.match(await card.innerText(), /Unless you are an admin, only your own/);
});

test("a download that fails is not blamed on the answer", async () => {
  const page = await open(link(manyRows(9)));
  const before = await shownAsTsv(page);
  const failsLate = `SELECT locus, 1 / (n - 60000) FROM (SELECT locus, row_number() OVER () AS n
    FROM regions, ${[..."abcdefgh"].map((name) => `samples ${name}`)})`;
  await page.route(isQuery, (route) => route.continue({ postData: failsLate }));
  await page.getByLabel("Format").selectOption("bed");
  await press(page, "Download");

  const message = await page.getByRole("alert").innerText();
  assert.match(message, /^The download of \S+ failed, and nothing was saved.*divides by zero/);
  assert.doesNotMatch(message, /answer is incomplete/);
  assert.equal(await shownAsTsv(page), before);
});

for (const [how, fail] of [
  ["is refused", (route) => route.fulfill({ status: 429, json: { error: { message: "Busy." } } })],
  ["breaks", (route) => route.abort()],
]) {
  test(`a conversion whose later piece ${how} saves no file`, async () => {
    const page = await open(link(manyRows(7)));
    await shownAsTsv(page);
    const files = [];
    page.on("download", (file) => files.push(file));
    let pieces = 0;
    await page.route("**/v1/convert?*", (route) => (++pieces > 2 ? fail(route) : route.continue()));
    await page.getByLabel("Format").selectOption("csv");
    await press(page, "Download");

    assert.match(await page.getByRole("alert").innerText(), /failed, and nothing was saved/);
    assert.equal(pieces, 3);
    assert.deepEqual(files, []);
  });
}

test("a refresh of the cluster page keeps scrolling and focus", async () => {
  const page = await open("#sql");
  const running = (id) => ({ id, user: id, state: "light", millis: 1, sql: "x".repeat(500) });
  let queries = [running("first"), running("second")];
  await page.route("**/v1/queries", (route) => route.fulfill({ json: queries }));
  const status = await ask("/v1/status", "GET");
  await page.route("**/v1/status", (route) => route.fulfill({ body: status }));
  await follow(page, "Cluster");
  const cancel = page.locator("tr", { hasText: "second" }).getByRole("button");
  const list = page.locator(".scroll", { hasText: "second" });
  await cancel.focus();
  await list.evaluate((element) => element.scrollTo(200, 0));

  queries = [running("second"), running("third")];
  await page.getByText("third").waitFor();
  assert.equal(await list.evaluate((element) => element.scrollLeft), 200);
  assert.ok(await cancel.evaluate((element) => element === document.activeElement));
});

/** Gives the address of a proxy that passes on all calls but those that the function takes. */
async function proxied(t, takes) {
  const ca = await readFile(join(dir, "ca.pem"));
  const proxy = createServer((asked, reply) => {
    if (takes(asked, reply)) {
      return;
    }
    const { method, headers } = asked;
    const path = asked.url.slice("/genomes".length);
    const onward = request(url + path, { method, headers, ca }, (answer) =>
      pipeline(answer, reply.writeHead(answer.statusCode, answer.headers), () => {}),
    );
    asked.pipe(onward).on("error", () => reply.destroy());
  });
  t.after(() => proxy.close().closeAllConnections());
  return `http://${HOST}:${await listen(proxy)}/genomes`;
}

test("a node is not called silent while long calls hold the browser's connections", async (t) => {
  const page = await signIn(
    await proxied(t, (asked) => asked.url.includes("endless")),
    link("SELECT 1"),
    token,
  );
  await shownAsTsv(page);
  await page.evaluate(() => {
    for (let call = 0; call < 6; call++) {
      fetch(`endless-${call}`).catch(() => {});
    }
  });
  await page.getByRole("link", { name: "Cluster" }).click();

  assert.match(await page.locator("#cluster .problem").innerText(), /The node is running/);
});

test("the console works under a proxy's path, and explains the proxy's own errors", async (t) => {
  let down = false;
  const address = await proxied(
    t,
    (asked, reply) =>
      (down || !asked.url.startsWith("/genomes/")) &&
      reply.writeHead(502).end("<h1>Bad Gateway</h1>"),
  );
  const page = await signIn(address, link("SELECT locus FROM regions"), token);
  assert.equal(await shownAsTsv(page), "locus\nchr1:1-18\n");
  assert.match(await downloaded(page, "bed"), /^chr1\t0\t18\t/);

  down = true;
  await press(page, "Run");
  assert.match(await page.getByRole("alert").innerText(), /proxy answers with status 502/);
});

test("a chosen track that is dropped stays chosen, and is said to be gone", async () => {
  const page = await open();
  await page.getByLabel("Inside track").selectOption("peak");
  await follow(page, "SQL");
  await writeFile(join(scratch, "bare.tsv"), "sample\tfasta\ns1\thit.fa\n");
  await seqshard("load", "--replace", "bare.tsv");
  await follow(page, "Census");

  await page.getByText('No sample has the track "peak" any more.').waitFor();
  assert.match(await page.locator("#census-sql").innerText(), /inside\(locus, 'peak'\)/);
});
