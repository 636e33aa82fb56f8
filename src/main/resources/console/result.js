// Runs a query and shows its answer.

import { holdsAll } from "./answer.js";
import { call, convert, download, get, query } from "./api.js";
import { askedSamplesSql } from "./census-sql.js";
import { byId, counted, html, megabytes, showError, table } from "./dom.js";
import { plot } from "./plot.js";
import { watched } from "./silence.js";

let running = new AbortController();
let saving = new AbortController();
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
  byId("age").hidden = busy;
}

/** A plot if the answer has one row a sample and ends in a number; else nothing. */
async function plotsOf(sql, { names, numeric, rows, version, whole }, signal) {
  const sample = names.indexOf("sample");
  const last = names.length - 1;
  const onePerSample = sample >= 0 && new Set(rows.map((row) => row[sample])).size === rows.length;
  if (!whole || !onePerSample || sample === last || rows.length === 0 || !numeric[last]) {
    return [];
  }
  const tagsOf = new Map((await query(askedSamplesSql(sql), version, signal)).rows);
  const points = rows
    .filter((row) => row[last] && Number.isFinite(Number(row[last])) && tagsOf.has(row[sample]))
    .map((row) => ({ sample: row[sample], value: Number(row[last]), text: row[last] }));
  return points.length > 0 ? [plot(names[last], points, tagsOf)] : [];
}

/** Says whether the shown version is still the newest, and how long a link to it will work. */
function showAge({ keep, days, versions }) {
  const own = versions.find(({ version }) => `${version}` === shown.version);
  const newest = versions.at(-1);
  const pins = own?.pins ?? [];
  const rule =
    days > 0 ? `until ${counted(days, "day")} after the next version` : `among the newest ${keep}`;
  const old = own !== newest;
  const when = own?.committed ? `, from ${new Date(own.committed).toLocaleString()}` : "";
  byId("old").hidden = !old;
  byId("old-text").textContent = `Version ${shown.version} is old${when}.`;
  byId("newest").textContent = `Run on version ${newest.version}`;
  byId("newest").href = linkTo({ sql: shown.sql });
  const kept = own ? `The version is kept ${rule}.` : "The version is no longer kept.";
  byId("kept").textContent = pins.length > 0 ? `Pinned as ${pins.join(", ")}.` : kept;
  byId("pin").hidden = pins.length > 0 || !own;
}

async function pin() {
  showError(null);
  const { version } = shown;
  const name = `link-${version}`;
  const pinned = await watched(
    call(`v1/pins?${new URLSearchParams({ name, version })}`, { method: "POST" }),
  ).catch((error) => {
    const advice = ` Ask an admin to run: seqshard versions --pin ${name} --at ${version}`;
    throw error.code === "FORBIDDEN" ? new Error(error.message + advice) : error;
  });
  showAge(await pinned.json());
}

export const run = (sql, version) => show(sql, (signal) => query(sql, version, signal));

async function show(sql, getAnswer) {
  clearResult();
  running = new AbortController();
  const { signal } = running;
  setBusy(true);
  byId("summary").textContent = "Running…";
  byId("answer").replaceChildren();
  try {
    const answer = await getAnswer(signal);
    // The answer stands even if these fail, as when its version has ended meanwhile.
    const [plots, versions] = await Promise.all([
      plotsOf(sql, answer, signal).catch(({ message }) => [
        html("p", { class: "hint" }, `There is no plot. ${message}`),
      ]),
      watched(get("v1/versions", signal)).catch(() => null),
    ]);
    signal.throwIfAborted();
    byId("answer").replaceChildren(table(answer.names, answer.rows, answer.numeric), ...plots);
    const size = counted(answer.rows.length, "row");
    byId("summary").textContent = answer.whole
      ? `${size} from version ${answer.version} in ${answer.millis} ms`
      : `Stopped after ${size} of version ${answer.version}. Download the answer to get all of it.`;
    shown = { sql, version: answer.version, answer };
    byId("permalink").href = linkTo({ sql, version: answer.version });
    setBusy(false);
    byId("age").hidden = !versions;
    if (versions) {
      showAge(versions);
    }
  } catch (error) {
    if (!signal.aborted) {
      clearResult();
      showError(error);
    }
  }
}

function setSaving(busy) {
  byId("saving").hidden = !busy;
  byId("download").disabled = busy;
}

async function fileOf({ sql, version, answer }, format, signal, progress) {
  if (!holdsAll(answer, format)) {
    const gone = running.signal;
    const again = await download(sql, version, format, signal, progress);
    // A second run may give other rows, and the screen must have those of the file.
    if (!gone.aborted) {
      show(sql, () => again.answer);
    }
    return again.file;
  }
  if (format !== "json") {
    return convert(answer, format, signal, progress);
  }
  // A token that has been revoked saves nothing.
  await get("v1/queries", signal);
  return new Blob([answer.json]);
}

async function save() {
  showError(null);
  const format = byId("format").value;
  const name = `seqshard-version-${shown.version}.${format}`;
  const progress = (bytes) => {
    byId("saved").textContent = `Downloading ${name}: ${megabytes(bytes)}`;
  };
  saving = new AbortController();
  progress(0);
  setSaving(true);
  try {
    const href = URL.createObjectURL(await watched(fileOf(shown, format, saving.signal, progress)));
    html("a", { href, download: name }).click();
    URL.revokeObjectURL(href);
  } catch (error) {
    if (!saving.signal.aborted) {
      throw new Error(`The download of ${name} failed, and nothing was saved. ${error.message}`, {
        cause: error,
      });
    }
  } finally {
    setSaving(false);
  }
}

byId("cancel").addEventListener("click", clearResult);
byId("download").addEventListener("click", () => save().catch(showError));
byId("stop-saving").addEventListener("click", () => saving.abort());
byId("pin").addEventListener("click", () => pin().catch(showError));
