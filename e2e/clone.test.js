import assert from "node:assert/strict";
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { CENSUS, demo, root, scratch, succeed } from "./cluster.js";

test("a clone builds once, though started twice at once, and runs the demo", async () => {
  await succeed("git", ["clone", "--quiet", `file://${root}`, "a clone"]);
  const program = join(scratch, "a clone", "seqshard");

  const versions = await Promise.all([1, 2].map(() => succeed(program, ["--version"])));

  assert.match(versions[0], /^seqshard \d/);
  assert.equal(versions[1], versions[0]);
  assert.equal((await readdir(join(scratch, "a clone/target/run"))).length, 1);
  assert.match((await demo(program, "cloned")).output, CENSUS);
});
