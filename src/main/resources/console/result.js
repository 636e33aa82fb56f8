// Runs a query and shows its answer.

import { download, query } from "./api.js";
import { byId, counted, html, isNumeric, showError, table } from "./dom.js";
import { plot } from "./plot.js";

let running = new AbortController();
let shown;

export const linkTo = (parameters) => `#sql?${new URLSearchParams(parameters)}`;

/** Takes away the answer, or stops its query. An error stays, to be read while it is mended. */
export function dropAnswer() {
  running.abort();
  byId("result").hidden = true;
}

export function clearResult() {
  dropAnswer();
  showError(null);
}

function setBusy(busy) {
  byId("result").hidden = false;
  byId("cancel").hidden = !busy;
  byId("keep").hidden = busy;
}

/** A plot if the answer has one row a sample and ends in a number; else nothing. */
async function plotsOf({ names, rows, version, whole }, listsEverySample, signal) {
  const sample = names.indexOf("sample");
  const last = names.length - 1;
  const onePerSample = sample >= 0 && new Set(rows.map((row) => row[sample])).size === rows.length;
  if (!whole || !onePerSample || sample === last || !isNumeric(rows, last)) {
    return [];
  }
  const samples = await query("SELECT sample, tags FROM samples", version, signal);
  const listed = new Set(rows.map((row) => row[sample]));
  const tagsOf = new Map(
    samples.rows
      .filter(([name]) => !listsEverySample || listed.has(name))
      .map(([name, tags]) => [name, tags ? tags.split(",") : []]),
  );
  const points = rows
    .filter((row) => row[last] && tagsOf.has(row[sample]))
    .map((row) => ({ sample: row[sample], value: Number(row[last]) }));
  return points.length > 0 ? [plot(names[last], points, tagsOf)] : [];
}

/** `listsEverySample` says that a sample which the answer leaves out was not asked about. */
export async function run(sql, { version, listsEverySample = false }) {
  clearResult();
  running = new AbortController();
  const { signal } = running;
  setBusy(true);
  byId("summary").textContent = "Running…";
  byId("answer").replaceChildren();
  try {
    const start = performance.now();
    const answer = await query(sql, version, signal);
    const millis = Math.round(performance.now() - start);
    const plots = await plotsOf(answer, listsEverySample, signal);
    signal.throwIfAborted();
    byId("answer").replaceChildren(table(answer.names, answer.rows), ...plots);
    const size = counted(answer.rows.length, "row");
    byId("summary").textContent = answer.whole
      ? `${size} from version ${answer.version} in ${millis} ms`
      : `Stopped after ${size} of version ${answer.version}. Download the answer to get all of it.`;
    shown = { sql, version: answer.version };
    byId("permalink").href = linkTo(shown);
    setBusy(false);
  } catch (error) {
    if (!signal.aborted) {
      clearResult();
      showError(error);
    }
  }
}

async function save() {
  showError(null);
  // Another answer may be shown by the time this one has arrived.
  const { sql, version } = shown;
  const format = byId("format").value;
  const href = URL.createObjectURL(await download(sql, version, format));
  html("a", { href, download: `seqshard-version-${version}.${format}` }).click();
  URL.revokeObjectURL(href);
}

byId("cancel").addEventListener("click", clearResult);
byId("download").addEventListener("click", () => save().catch(showError));
