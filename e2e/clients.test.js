// The recipes for Python and R, and the API's description.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import SwaggerParser from "@apidevtools/swagger-parser";
import { demo, launcher, root, run, seqshard, succeed } from "./cluster.js";

const { url, token } = await demo();
const cluster = { SEQSHARD_URL: url, SEQSHARD_TOKEN: token };
const CLIENTS = [
  [process.env.PYTHON ?? "python3", join(root, "examples/query.py")],
  ["Rscript", join(root, "examples/query.R")],
];

/** Answers as a node does that fails after its first rows. */
const breaking = createServer((_, reply) => {
  reply.writeHead(200, { "Seqshard-Version": 1 });
  reply.write('{"columns":[{"name":"n","type":"integer"}],"rows":[[1],[2]', () => reply.destroy());
}).listen(0, "127.0.0.1");
await once(breaking, "listening");
after(() => breaking.close());

for (const [program, recipe] of CLIENTS) {
  test(`${program} gets the rows that the command line does`, async () => {
    for (const which of ["contigs > 0", "contigs = 0"]) {
      const sql = `SELECT sample, bases, '007' AS code FROM samples WHERE ${which} ORDER BY sample`;
      assert.equal(
        await succeed(program, [recipe, sql], cluster),
        (await seqshard("query", sql)).replaceAll("\t", ","),
      );
    }
  });

  test(`${program} raises the node's message`, async () => {
    const { code, stderr } = await run(
      program,
      [recipe, "SELECT * FROM samples WHERE tagged(sample, 'lugn')"],
      cluster,
    );
    assert.notEqual(code, 0);
    assert.match(stderr, /Did you mean "lung"/);
  });
}

for (const [program, first] of [...CLIENTS, [launcher, "query"]]) {
  test(`${program} fails on a broken transfer`, async () => {
    const broken = {
      SEQSHARD_URL: `http://127.0.0.1:${breaking.address().port}`,
      SEQSHARD_TOKEN: "any",
    };
    const { code, stderr } = await run(program, [first, "SELECT 1"], broken);
    assert.notEqual(code, 0);
    assert.match(stderr, /Connection broken|transfer|Lost contact/);
  });
}

test("the OpenAPI description is valid, and each call in it needs the token that it says", async () => {
  const api = await SwaggerParser.validate(join(root, "src/main/resources/openapi.yaml"));
  const reader = { Authorization: `Bearer ${(await seqshard("token", "add", "reader")).trim()}` };
  for (const [path, { parameters: _, ...calls }] of Object.entries(api.paths)) {
    for (const [method, { parameters, security, summary }] of Object.entries(calls)) {
      const status = async (headers) => {
        const reply = await fetch(url + path, { method, headers });
        // An unread body would keep this process alive.
        await reply.arrayBuffer();
        return reply.status;
      };
      // A call that needs no token gets as far as missing its parameters.
      const open = parameters?.some(({ required }) => required) ? 400 : 200;
      assert.equal(await status({}), security ? open : 401, `${method} ${path}`);
      assert.equal(
        (await status(reader)) === 403,
        summary.endsWith("(admin)"),
        `${method} ${path}`,
      );
    }
  }
});
