import assert from "node:assert/strict";
import { readdir } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { CENSUS, demo, root, scratch, succeed } from "./cluster.js";

test("a release archive runs the demo outside the checkout", async () => {
  const archive = (await succeed(join(root, "scripts/release"), [])).trim();
  await succeed("tar", ["-xzf", archive]);
  const unpacked = (await readdir(scratch)).find((name) => name.startsWith("seqshard-"));
  const program = join(scratch, unpacked, "seqshard");

  assert.match((await demo(program, "released")).output, CENSUS);
  assert.equal(await succeed(program, ["down"]), "Nodes stopped: 3\n");
});
