// Batches of odd shapes, on nodes with a small heap. No node may end.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { demo, launcher, run, scratch, succeed } from "./cluster.js";

const NODES = 3;
const SMALL_HEAP = "-Xms128m -Xmx256m -XX:G1HeapRegionSize=1m -XX:ActiveProcessorCount=2";

let seed = 1;
function below(limit) {
  seed = (seed * 48271) % 2147483647;
  return seed % limit;
}
const times = (count, make) => Array.from({ length: count }, (_, index) => make(index));
const bases = (length) => times(length, () => "ACGT"[below(4)]).join("");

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
