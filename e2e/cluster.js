// Runs the real program, as a user would, in a folder that is removed after the tests.

import { execFile, spawnSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { rmSync } from "node:fs";
import { mkdtemp, readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";

export const root = join(import.meta.dirname, "..");
export const scratch = await mkdtemp(join(tmpdir(), "seqshard-e2e-"));
const folders = new Set();

/** Gives {code, stdout, stderr}, whatever the exit code. */
export function run(program, args, env = {}) {
  const inherited = Object.entries(process.env).filter(([name]) => !name.startsWith("SEQSHARD_"));
  // Only the release archive spends time on caches.
  const caches = program.startsWith(root) ? { SEQSHARD_AOT: "off" } : {};
  const options = {
    cwd: scratch,
    env: { ...Object.fromEntries(inherited), SEQSHARD_HOME: scratch, ...caches, ...env },
  };
  return new Promise((resolve) => {
    execFile(program, args, options, (error, stdout, stderr) =>
      resolve({ code: error ? error.code : 0, stdout, stderr }),
    ).stdin.end();
  });
}

export async function succeed(program, args, env) {
  const { code, stdout, stderr } = await run(program, args, env);
  if (code !== 0) {
    throw new Error(`${program} ${args.join(" ")} exited with ${code}:\n${stdout}${stderr}`);
  }
  return stdout;
}

export const launcher = join(root, "seqshard");
export const seqshard = (...args) => succeed(launcher, args);

/** Tells other tests that the port is spoken for, as Ports.java does. False if one has said so. */
export const claim = (port) =>
  once(createSocket("udp4").bind(port, "127.0.0.1").unref(), "listening").then(
    () => true,
    () => false,
  );

/** What the demo prints if all went well. */
export const CENSUS = /^sample\thits\n\S+\t\d+$/m;

/** Runs the demo, which leaves its cluster running. */
export async function demo(program = launcher, name = "demo", env = {}) {
  const dir = join(scratch, name);
  folders.add(dir);
  const output = await succeed(program, ["demo", "--dir", dir], env);
  const token = (await readFile(join(dir, "token"), "utf8")).trim();
  return { dir, output, token, url: output.match(/http:\/\/[\d.:]+/)[0] };
}

process.on("exit", () => {
  for (const dir of folders) {
    spawnSync(launcher, ["down", "--dir", dir]);
  }
  rmSync(scratch, { recursive: true });
});
