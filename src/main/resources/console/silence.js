// Tells a node that is at work on a long call from one that has fallen silent.

import { byId, pause } from "./dom.js";

const PAUSE_MILLIS = 1000;
const PATIENCE_MILLIS = 4000;
const waits = new Set();
let watching = false;

/** Long queries may hold all six of a browser's connections. Calls without cookies get others. */
export const answers = () =>
  fetch("health", {
    cache: "no-store",
    credentials: "omit",
    redirect: "manual",
    signal: AbortSignal.timeout(PATIENCE_MILLIS),
  }).then(
    () => true,
    () => false,
  );

async function watch() {
  watching = true;
  await pause(PAUSE_MILLIS);
  while (waits.size > 0) {
    const alive = await answers();
    byId("silent").hidden = alive || waits.size === 0;
    await pause(PAUSE_MILLIS);
  }
  watching = false;
}

/** Waits for a call to the node, and says so on the page while the node answers nothing at all. */
export async function watched(wait) {
  waits.add(wait);
  if (!watching) {
    watch();
  }
  try {
    return await wait;
  } finally {
    waits.delete(wait);
    byId("silent").hidden ||= waits.size === 0;
  }
}
