import assert from "node:assert/strict";
import { appendFile, readdir, readFile, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { test } from "node:test";
import { CENSUS, demo, root, scratch, succeed } from "./cluster.js";

const archive = (await succeed(join(root, "scripts/release"), [])).trim();
await succeed("tar", ["-xzf", archive]);
const unpacked = join(scratch, basename(archive, ".tar.gz"));
const program = join(unpacked, "seqshard");

test("a release archive runs the demo outside the checkout", async () => {
  assert.match((await demo(program, "released")).output, CENSUS);
  assert.equal(await succeed(program, ["down"]), "Nodes stopped: 3\n");
});

test("a build that is unpacked over another is not given the other's cache", async () => {
  const app = join(unpacked, "app");
  const caches = (await readdir(app)).find((name) => name.startsWith("aot-"));
  // It is missing if the rehearsal failed, which is allowed.
  await appendFile(join(app, caches, "client.aot"), "");
  const env = { SEQSHARD_AOT: "off", SEQSHARD_JAVA_OPTIONS: "-XX:+PrintCommandLineFlags" };
  assert.match(await succeed(program, ["--version"], env), /AOTCache=/);

  // The same size, since that is all that a JVM might compare.
  const jar = await readFile(join(app, "seqshard.jar"));
  const FIRST_ENTRYS_TIME = 10;
  jar[FIRST_ENTRYS_TIME] ^= 1;
  await writeFile(join(app, "seqshard.jar"), jar);

  assert.doesNotMatch(await succeed(program, ["--version"], env), /AOTCache=/);
});
