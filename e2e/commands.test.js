// The commands that manage node processes, and what a script can rely on.

import assert from "node:assert/strict";
import { cp, mkdir, readFile, rm, stat, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { claim, demo, launcher, run, scratch, seqshard, succeed } from "./cluster.js";

const { dir, url, token } = await demo();
// Nodes stop and join below. Meanwhile, these keep the ports from clusters of other tests.
for (let offset = 0; offset < 12; offset++) {
  await claim(Number(new URL(url).port) + offset);
}
const node = (index) => join(dir, `node-${index}`);
const pid = async (index) => Number(await readFile(`${node(index)}.pid`, "utf8"));
const HITS = "SELECT count(*) FROM matches WHERE motif = 'GATTACAGA'";

async function sheet(name, fasta) {
  await writeFile(join(scratch, `${name}.fa`), fasta);
  await writeFile(join(scratch, `${name}.tsv`), `sample\tfasta\n${name}\t${name}.fa\n`);
  return `${name}.tsv`;
}

async function assertFails(code, message, ...args) {
  const result = await run(launcher, args);
  assert.match(result.stderr, message);
  assert.doesNotMatch(result.stderr, /\tat |Exception/);
  assert.deepEqual([result.code, result.stdout], [code, ""]);
}

test("each help fits a screen", async () => {
  const overview = await seqshard("--help");
  const commands = [...overview.matchAll(/^ {2}([a-z-]+) /gm)].map((found) => found[1]);
  assert.ok(commands.includes("query"));
  for (const command of commands) {
    const help = await seqshard(command, "--help");
    assert.ok(help.split("\n").length <= 32, help);
  }
  assert.ok(overview.split("\n").length <= 32);
  await succeed("bash", ["-c", 'source <("$0" completion) && complete -p seqshard', launcher]);
});

test("a mistake gets a message and its exit code, and no stack trace", async () => {
  await assertFails(2, /Did you mean: seqshard query/, "querry");
  await assertFails(2, /line 1/i, "query", "SELECT FROM");
  await assertFails(2, /missing\.tsv: there is no such file/, "load", "missing.tsv");
  await assertFails(
    2,
    /bad\.fa:2: .*Nothing was loaded/,
    "load",
    await sheet("bad", ">c\nAC-GT\n"),
  );
  await assertFails(2, /bad\.fa:2: /, "load", "--dry-run", "bad.tsv");
  await assertFails(2, /--copies 1/, "up", "--nodes", "1", "--dir", "alone");
  await assertFails(4, /is using/, "node", "--dir", node(0), "--secret-file", join(dir, "secret"));
  await assertFails(3, /does not know the token/, "status", "--token", "wrong");
});

test("SQL may start with a comment, and keeps its letters in any locale", async () => {
  const sql = "-- a comment\nSELECT 'Zoë' AS name";
  assert.equal(await succeed(launcher, ["query", sql], { LC_ALL: "C" }), "name\nZoë\n");
  const partly = { LC_ALL: "", LANG: "C.UTF-8", LC_TIME: "xx_XX.UTF-8" };
  assert.equal(await succeed(launcher, ["query", sql], partly), "name\nZoë\n");
});

test("SQL that is not UTF-8 is refused", async () => {
  for (const script of ['printf "$1" | "$0" query -', '"$0" query "$(printf "$1")"']) {
    const { code, stderr } = await run("bash", ["-c", script, launcher, "SELECT 'M\\374ller'"]);
    assert.match(stderr, /not (in )?UTF-8/);
    assert.equal(code, 2);
  }
});

test("a command whose result cannot be written fails", async () => {
  const { code, stderr } = await run("bash", ["-c", '"$0" token add ada >/dev/full', launcher]);
  assert.match(stderr, /could not be written/);
  assert.equal(code, 1);
});

test("only the owner can read the token and the data", async () => {
  for (const path of [dir, join(dir, "token"), join(dir, "secret"), node(0), `${node(0)}.log`]) {
    assert.equal((await stat(path)).mode & 0o077, 0, path);
  }
});

test("a load goes on while a node is paused, and loading again adds nothing", async () => {
  const fasta = ">chr1 a header\nGATTACAGAnnnACGT\n";
  const paused = await pid(2);
  process.kill(paused, "SIGSTOP");
  try {
    assert.equal(await seqshard("load", await sheet("added", fasta)), "version 2\n");
  } finally {
    process.kill(paused, "SIGCONT");
  }
  const env = { SEQSHARD_URL: url, SEQSHARD_TOKEN: token };
  assert.equal(await succeed(launcher, ["load", "added.tsv"], env), "version 2\n");
  assert.equal(await seqshard("export", "added"), fasta);
  assert.equal(await seqshard("export", "added", "chr1:8-1,000"), ">chr1:8-16\nGAnnnACGT\n");
  await assert.rejects(seqshard("export", "added", "chr1:0-5"), /run from 1 to 16/);
  await assert.rejects(seqshard("export", "added", "chr:1-5"), /Did you mean "chr1"/);
  assert.equal(
    await seqshard("reference", "added.tsv", HITS),
    await seqshard("query", `${HITS} AND sample = 'added'`),
  );
});

test("up brings back a node whose folder was lost or rolled back, and leaves the others", async () => {
  await seqshard("down");
  await cp(node(1), join(scratch, "old"), { recursive: true });
  await seqshard("up");
  await seqshard("load", await sheet("newer", ">chr1\nGATTACAGA\n"));
  const [hits, untouched] = [await seqshard("query", HITS), await pid(2)];

  for (const index of [1, 0]) {
    await seqshard("status", "--wait", "180");
    process.kill(await pid(index), "SIGKILL");
    await rm(node(index), { recursive: true, maxRetries: 5 });
    if (index === 1) {
      await cp(join(scratch, "old"), node(1), { recursive: true });
    }
    await seqshard("up");
    assert.equal(
      await seqshard(
        "query",
        HITS,
        "--url",
        url.replace(/\d+$/, (port) => Number(port) + index),
      ),
      hits,
    );
  }
  assert.equal(await pid(2), untouched);
});

test("queries succeed throughout a rolling restart", async () => {
  const [hits, before] = [await seqshard("query", HITS), await pid(2)];
  let restarting = true;
  const restart = seqshard("restart").finally(() => {
    restarting = false;
  });
  while (restarting) {
    assert.equal(await seqshard("query", HITS), hits);
  }
  await restart;
  assert.notEqual(await pid(2), before);
});

test("up leaves a node's own folder alone", async () => {
  const folder = join(scratch, "of-a-node");
  await mkdir(join(folder, "catalog"), { recursive: true });
  await writeFile(join(folder, "secret"), "mine");

  const { code, stderr } = await run(launcher, ["up", "--dir", folder, "--port", "1"]);

  assert.match(stderr, /seqshard node --dir/);
  assert.equal(code, 2);
  assert.equal(await readFile(join(folder, "secret"), "utf8"), "mine");
});

test("status waits for a cluster that is not listening yet", async () => {
  await seqshard("down");
  const status = run(launcher, ["status", "--wait", "300"]);
  await Promise.race([status, setTimeout(5000)]);
  await seqshard("up");

  assert.equal((await status).code, 0);
});

test("up keeps the secret and the token if only its list of ports is lost", async () => {
  const keys = () => Promise.all(["secret", "token"].map((name) => readFile(join(dir, name))));
  const before = await keys();
  await seqshard("down");
  await rm(join(dir, "cluster.json"));

  await seqshard("up", "--dir", dir, "--port", new URL(url).port);

  assert.deepEqual(await keys(), before);
  assert.match(await seqshard("status"), /^version [1-9]/);
});

test("restart takes another admin's token once the first is revoked", async () => {
  const env = { SEQSHARD_TOKEN: (await seqshard("token", "add", "ops", "--admin")).trim() };
  await succeed(launcher, ["token", "revoke", "admin"], env);

  assert.match(await succeed(launcher, ["restart"], env), /Restarted node 2/);
  await writeFile(join(dir, "token"), env.SEQSHARD_TOKEN);
});

test("a cluster grows, and a drained node can go", async () => {
  const hits = await seqshard("query", HITS);
  await seqshard("up", "--nodes", "4");

  assert.match(await seqshard("drain", url, "--wait", "300"), /can be stopped/);
  process.kill(await pid(0), "SIGKILL");

  assert.equal(await seqshard("query", HITS), hits);
  assert.deepEqual(JSON.parse(await seqshard("status", "--json")).problems, []);
  await seqshard("down");
  await assertFails(4, /Cannot connect/, "query", HITS);
});
