// Batches of odd shapes, on nodes with a small heap. No node may end.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { demo, launcher, run, scratch, succeed } from "./cluster.js";
import { bases, NODES, SMALL_HEAP, times } from "./small-heap.js";

const { dir, url, token } = await demo(launcher, "batches", { SEQSHARD_JAVA_OPTIONS: SMALL_HEAP });
const env = { SEQSHARD_URL: url, SEQSHARD_TOKEN: token };

async function anEnded() {
  const logs = times(NODES, (node) => readFile(join(dir, `node-${node}.log`), "utf8"));
  return (await Promise.all(logs)).some((log) => log.includes("OutOfMemory"));
}

/** Loads so many samples with the same files. A load would wait for a node that has ended. */
async function load(name, samples, fasta, bed) {
  await writeFile(join(scratch, `${name}.fa`), fasta);
  await writeFile(join(scratch, `${name}.bed`), bed);
  const rows = times(samples, (sample) => `${name}${sample}\t${name}.fa\t${name}.bed\n`);
  await writeFile(join(scratch, `${name}.tsv`), `sample\tfasta\ttrack:${name}\n${rows.join("")}`);
  const loading = run(launcher, ["load", `${name}.tsv`], env);
  const aSecond = () => new Promise((resolve) => setTimeout(resolve, 1000));
  for (;;) {
    const outcome = await Promise.race([loading, aSecond()]);
    assert.ok(!(await anEnded()), "a node ran out of memory");
    if (outcome) {
      return outcome;
    }
  }
}

async function assertLoads(name, samples, fasta, bed) {
  const { code, stderr } = await load(name, samples, fasta, bed);
  assert.equal(code, 0, stderr);
  const sql = `SELECT count(*) FROM regions WHERE track = '${name}'`;
  const regions = samples * (bed.split("\n").length - 1);
  assert.match(await succeed(launcher, ["query", sql], env), new RegExp(`^${regions}$`, "m"));
}

test("long names of far regions load", () => {
  const row = (at) =>
    [..."+-."].map((s) => `v\t${at}\t${at + 5}\t${"n".repeat(65_000)}\t0\t${s}\n`);
  return assertLoads("far", 800, `>v\n${bases(200_000)}\n`, [1, 199_990].flatMap(row).join(""));
});

test("equal contigs with long names load", () => {
  const name = (contig) => `${contig}${"中".repeat(990)}`;
  const fasta = times(12_000, (contig) => `>${name(contig)}\nGATTACA\n`).join("");
  return assertLoads("named", 1, fasta, `${name(0)}\t1\t5\n`);
});

test("genomes with every other letter unknown load", () => {
  const fasta = `>v\n${[...bases(13_500)].join("N")}\n`;
  return assertLoads("gappy", 60, fasta, "v\t5\t500\n");
});

test("more distinct text in one family than this heap holds is refused", async () => {
  const fasta = `>v\n${[...bases(13_500)].join("N")}\n`;
  const { code, stderr } = await load("wide", 550, fasta, "v\t5\t500\n");
  assert.notEqual(code, 0);
  assert.match(stderr, /needs more than the 128 MiB/);
});

async function change(body) {
  const headers = { Authorization: `Bearer ${token}` };
  const { version } = await (await fetch(`${url}/v1/status`, { headers })).json();
  const options = { method: "POST", headers, body: JSON.stringify(body) };
  // A node that refuses a body half way may hang up before the client has sent it.
  const reply = await fetch(`${url}/v1/changes?since=${version}`, options).catch(() => null);
  assert.ok(!(await anEnded()), "a node ran out of memory");
  return reply?.status;
}

test("a change of millions of short names is refused", async () => {
  assert.equal(await change({ remove: times(6_000_000, () => "a") }), 413);
});

test("large changes at once end no node", async () => {
  const attributes = { note: "\u0001".repeat(16_000) };
  const samples = times(160, (sample) => ({ name: `absent${sample}`, attributes }));
  const statuses = await Promise.all(times(24, () => change({ samples })));
  assert.ok(statuses.includes(400), `none was read to its end: ${statuses}`);
});
