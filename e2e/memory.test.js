// Many callers of every kind of query and of change, on nodes with a small heap.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { request } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { demo, launcher, scratch, succeed } from "./cluster.js";
import { bases, below, NODES, SMALL_HEAP, times } from "./small-heap.js";

const SAMPLES = 6000;
const USERS = 24;

async function load(name, fasta, tracks, split = "") {
  await writeFile(join(scratch, `${name}.fa`), fasta);
  for (const [file, text] of Object.entries(tracks)) {
    await writeFile(join(scratch, file), text);
  }
  const files = Object.keys(tracks);
  const heading = ["sample", "fasta", ...files.map((file) => `track:${file.split(".")[0]}`)];
  const row = [split ? "*" : name, `${name}.fa${split}`, ...files];
  await writeFile(join(scratch, `${name}.tsv`), `${heading.join("\t")}\n${row.join("\t")}\n`);
  await succeed(launcher, ["load", `${name}.tsv`], { SEQSHARD_URL: url, SEQSHARD_TOKEN: token });
}

const { dir, url, token } = await demo(launcher, "memory", { SEQSHARD_JAVA_OPTIONS: SMALL_HEAP });
const nodeUrl = (node) => `http://127.0.0.1:${Number(new URL(url).port) + node}`;
const bearer = (user) => ({ Authorization: `Bearer ${user}` });

const tandem = bases(500) + "CA".repeat(2000) + bases(500);
const peak = (sample, start) => `S${sample}\t${start}\t${start + 300}\n`;
await load(
  "tandem",
  times(SAMPLES, (sample) => `>S${sample}\n${tandem}\n`).join(""),
  { "site.bed": times(4 * SAMPLES, (i) => peak(i % SAMPLES, below(4700))).join("") },
  "?split=contig",
);
const gene = (i) => `c\t.\tgene\t${1 + 20 * i}\t${20 * i + 20}\t.\t+\t.\tID=g${i};a=${bases(40)}\n`;
await load("tracts", `>c\n${times(4000, () => bases(400) + "A".repeat(100)).join("")}\n`, {
  "note.gff3": `##gff-version 3\n${times(100_000, gene).join("")}`,
  "long.bed": times(200, (i) => `c\t${i}\t${i + 200_000}\n`).join(""),
});

const users = await Promise.all(
  times(USERS, async (user) => {
    const options = { method: "POST", headers: bearer(token) };
    return (await (await fetch(`${url}/v1/users?name=u${user}`, options)).json()).token;
  }),
);
const { version } = await ask("SELECT 1", 0);

/** The status, and for a whole answer a digest that the order of its rows does not change. */
async function ask(sql, caller, parameters = "", node = 0) {
  const options = { method: "POST", headers: bearer(users[caller % USERS]), body: sql };
  const reply = await fetch(`${nodeUrl(node)}/v1/query?${parameters}`, options);
  if (reply.status !== 200) {
    return { outcome: (await reply.text()).match(/"code": ?"(\w+)"/)[1] };
  }
  const lines = (await reply.text()).split("\n").sort();
  const digest = lines.reduce((hash, line) => hash.update(line), createHash("sha1")).digest("hex");
  return { outcome: digest, version: reply.headers.get("Seqshard-Version") };
}

async function assertAllLive() {
  for (let node = 0; node < NODES; node++) {
    assert.doesNotMatch(await readFile(join(dir, `node-${node}.log`), "utf8"), /OutOfMemory/);
    assert.ok((await ask("SELECT count(*) FROM samples", 1, "", node)).version);
  }
}

const matches = (motif) => `FROM matches WHERE motif = '${motif}' AND mismatches <= 2`;
const tract = matches("A".repeat(24));
const guides = times(500, () => `'${bases(20)}'`).join(", ");
const notes = "FROM regions WHERE track = 'note'";
const half = `${notes} AND chrom_start < 1000000`;
const long = "FROM regions WHERE track = 'long'";
const KINDS = [
  ["censuses of a repeat", 300, `SELECT sample, count(*) ${tract} GROUP BY sample`, "seek"],
  ["scans for a repeat", 200, `SELECT sample, count(*) ${tract} GROUP BY sample`, "scan"],
  [
    "censuses of a tandem repeat",
    300,
    `SELECT sample, count(*) ${matches("CA".repeat(12))} AND near(locus, 'site', 100) GROUP BY sample`,
  ],
  [
    "batches of motifs",
    100,
    `SELECT motif, count(*) FROM matches WHERE motif IN (${guides}) AND mismatches <= 4 GROUP BY motif`,
  ],
  ["listings of hits", 40, `SELECT locus, sequence ${tract}`],
  ["listings of letters", 12, "SELECT sequence_at(locus) FROM regions WHERE track = 'long'"],
  [
    "groups",
    100,
    "SELECT count(*) FROM (SELECT name, count(*) FROM regions WHERE track = 'note' GROUP BY name)",
  ],
  [
    "sorts",
    100,
    "SELECT name FROM regions WHERE track = 'note' ORDER BY chrom_start LIMIT 1 OFFSET 50000",
  ],
  [
    "far joins",
    100,
    `SELECT count(*) FROM matches a JOIN matches b ON inside(a.locus, b.locus)
     WHERE a.motif = '${"A".repeat(24)}' AND b.motif = '${"A".repeat(25)}'`,
  ],
  ["local seeks of a repeat", 200, `SELECT sample, count(*) ${tract} GROUP BY sample`, "local"],
  ["listings of regions", 24, `SELECT * ${notes}`],
  [
    "joins within the halo",
    100,
    `SELECT count(*) FROM regions a JOIN regions b ON near(a.locus, b.locus, 100)
     WHERE a.track = 'note' AND b.track = 'note'`,
  ],
  [
    "joins by value",
    60,
    `SELECT count(*) FROM (SELECT name ${notes}) a JOIN (SELECT name ${notes}) b USING (name)`,
  ],
  ["nearest regions", 60, `SELECT count(DISTINCT nearest_name(locus, 'note')) ${tract}`],
  ["windows", 60, `SELECT max(n) FROM (SELECT rank() OVER (ORDER BY name) AS n ${notes})`],
  ["distinct values", 60, `SELECT count(DISTINCT name), median(chrom_start) ${half}`],
  ["subqueries", 60, `SELECT count(*) ${notes} AND name IN (SELECT name ${notes})`],
  ["set operations", 60, `SELECT name ${half} EXCEPT SELECT name ${half} AND chrom_start > 0`],
  [
    "aggregates of long text",
    24,
    `SELECT sum(length(s)) FROM (SELECT max(sequence_at(locus)) AS s ${long} GROUP BY chrom_start)`,
  ],
  [
    "top rows of long text",
    24,
    `SELECT sequence_at(locus) AS s ${long} ORDER BY s, chrom_start LIMIT 20`,
  ],
];

for (const [kind, callers, sql, search = "auto"] of KINDS) {
  test(`many ${kind} at once are answered rightly or refused`, async () => {
    const parameters = `version=${version}&search=${search}`;
    const alone = await ask(sql, 0, parameters);
    assert.equal(alone.version, version, alone.outcome);
    const replies = await Promise.allSettled(
      // Most go to one gateway, and the rest load the shards through the others.
      times(callers, (caller) =>
        ask(sql, caller, `${parameters}&timeout=8`, Math.max(0, (caller % 8) - 5)),
      ),
    );
    await assertAllLive();
    // A listing that times out half way can only break its transfer.
    const outcomes = new Set(replies.map((reply) => reply.value?.outcome ?? "DEADLINE_EXCEEDED"));
    const allowed = new Set([alone.outcome, "OVERLOADED", "DEADLINE_EXCEEDED"]);
    assert.deepEqual(
      [...outcomes].filter((outcome) => !allowed.has(outcome)),
      [],
    );
  });
}

test("changes of every kind at once are made, beside sorts and exports", async () => {
  const command = (...args) =>
    succeed(launcher, args, { SEQSHARD_URL: url, SEQSHARD_TOKEN: token });
  const genome = bases(20_000);
  const records = (name, count, text) => times(count, (i) => `>${name}${i}\n${text()}\n`).join("");
  const everyBase = (i) => `D${i % 64}\t${i >> 6}\t${(i >> 6) + 1 + below(3)}\n`;
  await writeFile(join(scratch, "more.bed"), times(100_000, (i) => `c\t${i}\t${i + 9}\n`).join(""));
  await writeFile(join(scratch, "more.tsv"), "sample\ttrack:more\ntracts\tmore.bed\n");

  await Promise.all([
    load(
      "unrelated",
      records("U", 4, () => bases(1_000_000)),
      {},
      "?split=contig",
    ),
    load(
      "contigs",
      records("c", 20_000, () => bases(60)),
      {},
    ),
    load(
      "dense",
      records("D", 64, () => genome),
      { "base.bed": times(64 * 19_000, everyBase).join("") },
      "?split=contig",
    ),
    command("amend", "more.tsv"),
    command("remove", "S1").then(() => command("purge")),
    command("export", "S2"),
    ...times(24, (caller) =>
      ask(`SELECT name ${notes} ORDER BY name LIMIT 1 OFFSET 50000`, caller),
    ),
  ]);

  await assertAllLive();
  const counts = "SELECT count(*) FROM regions WHERE track IN ('base', 'more')";
  assert.match(await command("query", counts), /\b1316000\b/);
});

test("listings that nobody reads end no node, and leave room for a load and for others", async () => {
  const unread = [];
  while (unread.length < 50) {
    const options = { method: "POST", headers: bearer(users[0]) };
    const call = request(`${url}/v1/query`, options, (reply) =>
      reply.pause().on("error", () => {}),
    );
    unread.push(call.on("error", () => {}).end("SELECT *, attributes AS again FROM regions"));
    await sleep(100);
  }
  await load("later", `>c\n${bases(100_000)}\n`, {});
  const ofOther = await ask("SELECT name FROM regions WHERE track = 'note' LIMIT 1", 1);
  for (const call of unread) {
    call.destroy();
  }
  assert.ok(ofOther.version, ofOther.outcome);
  await assertAllLive();
});
