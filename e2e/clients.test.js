// The recipes for Python and R, and the API's description.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { createServer as createTlsServer } from "node:https";
import { join } from "node:path";
import { after, test } from "node:test";
import SwaggerParser from "@apidevtools/swagger-parser";
import { demo, launcher, root, run, scratch, seqshard, succeed } from "./cluster.js";

const { url, token } = await demo();
const cluster = { SEQSHARD_URL: url, SEQSHARD_TOKEN: token };
const CLIENTS = [
  [process.env.PYTHON ?? "python3", join(root, "examples/query.py")],
  ["Rscript", join(root, "examples/query.R")],
];

const servers = [];
after(() => servers.map((server) => server.close()));

/** Returns the variables that make a client call it with the cluster's token. */
async function listen(handle) {
  const server = createServer(handle).listen(0, "127.0.0.1");
  servers.push(server);
  await once(server, "listening");
  return { ...cluster, SEQSHARD_URL: `http://127.0.0.1:${server.address().port}` };
}

/** Lets a node answer the greeting, and handles all other calls itself. */
const behindAGreeting = (handle) =>
  listen(async (request, reply) => {
    if (request.url.startsWith("/hello")) {
      reply.end(await (await fetch(url.split(",")[0] + request.url)).text());
    } else {
      handle(request, reply);
    }
  });

/** Answers as a node does that fails after its first rows. */
const broken = await behindAGreeting((_, reply) => {
  reply.writeHead(200, { "Seqshard-Version": 1 });
  reply.write('{"columns":[{"name":"n","type":"integer"}],"rows":[[1],[2]', () => reply.destroy());
});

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

  test(`${program} keeps each value as it is, with no locale and a .netrc`, async () => {
    await writeFile(join(scratch, "netrc"), "default login anonymous password secret\n");
    const env = { ...cluster, LC_ALL: "C", NETRC: join(scratch, "netrc") };
    env.SEQSHARD_TOKEN += " ";
    const sql = `SELECT length('α') AS n, 'a, "b"' AS text, CASE WHEN x = 1 THEN 9007199254740993 END AS big
                 FROM (VALUES (1), (2)) t(x) ORDER BY x`;

    const [, first] = (await succeed(program, [recipe, sql], env)).split("\n");

    assert.equal(first, '1,"a, ""b""",9007199254740993');
  });

  test(`${program} prints attributes with their keys`, async () => {
    const node = await behindAGreeting((_, reply) =>
      reply.end('{"columns":[{"name":"a","type":"map"}],"rows":[[{"site":"lung"}],[{}],[null]]}'),
    );

    assert.match(await succeed(program, [recipe, "SELECT 1"], node), /site\W+lung/);
  });

  test(`${program} gives a stranger on an http port neither token nor query`, async () => {
    const heard = [];
    const stranger = await listen((request, reply) => {
      heard.push([request.method, request.headers.authorization]);
      reply.end('{"run":"r","direct":true,"proof":"00"}');
    });

    const { stderr } = await run(program, [recipe, "SELECT 1"], stranger);

    assert.deepEqual(heard, [["GET", undefined]]);
    assert.match(stderr, /has not proved itself/);
  });

  test(`${program} works through a proxy, and prints large integers in full`, async () => {
    const proxy = await behindAGreeting((_, reply) => {
      reply.end('{"columns":[{"name":"n","type":"integer"}],"rows":[[3000000000]]}');
    });

    assert.equal(await succeed(program, [recipe, "SELECT 1"], proxy), "n\n3000000000\n");
  });

  test(`${program} is told that its token is unknown`, async () => {
    const { stderr } = await run(program, [recipe, "SELECT 1"], {
      ...cluster,
      SEQSHARD_TOKEN: "x",
    });

    assert.match(stderr, /token/);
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

test("the R recipe takes a query as lines", async () => {
  const [program, recipe] = CLIENTS[1];

  assert.equal(await succeed(program, [recipe, "SELECT 1 -- é", "+ 1 AS n"], cluster), "n\n2\n");
});

test("retag trims a tag as a sheet does", async () => {
  await seqshard("retag", "S00001", "\u00a0pasted\u200b");

  const tagged = "SELECT sample FROM samples WHERE tagged(sample, 'pasted')";
  assert.equal(await seqshard("query", tagged), "sample\nS00001\n");
});

test("an empty SEQSHARD_CA counts as none, and certificates are still checked", async () => {
  const [key, cert] = ["key.pem", "cert.pem"].map((name) => join(scratch, name));
  const options = ["-x509", "-nodes", "-subj", "/CN=stranger", "-keyout", key, "-out", cert];
  await succeed("openssl", ["req", ...options]);
  const identity = { key: await readFile(key), cert: await readFile(cert) };
  const stranger = createTlsServer(identity, (_, reply) => reply.end('{"columns":[],"rows":[]}'));
  await once(stranger.listen(0, "127.0.0.1"), "listening");
  const [python, recipe] = CLIENTS[0];
  const env = { ...cluster, SEQSHARD_URL: `https://127.0.0.1:${stranger.address().port}` };

  const { stderr } = await run(python, [recipe, "SELECT 1"], { ...env, SEQSHARD_CA: "" });
  const command = await run(launcher, ["query", "SELECT 1"], { ...env, SEQSHARD_CA: "" });
  stranger.close();

  assert.match(stderr, /CERTIFICATE_VERIFY_FAILED/);
  assert.match(command.stderr, /Cannot trust/);
});

for (const [program, first] of [...CLIENTS, [launcher, "query"]]) {
  test(`${program} fails on a broken transfer`, async () => {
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
