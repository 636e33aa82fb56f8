// The list of samples.

import { query } from "./api.js";
import { byId, counted, html, table } from "./dom.js";

let samples = { names: [], rows: [] };

const tagsOf = (row) => row[samples.names.indexOf("tags")].toLowerCase().split(",");

/** A term that is some sample's tag means that tag, so "treated" does not find "untreated". */
function finder(term) {
  return samples.rows.some((row) => tagsOf(row).includes(term))
    ? (row) => tagsOf(row).includes(term)
    : (row) => row.some((cell) => cell.toLowerCase().includes(term));
}

function draw() {
  const terms = byId("sample-filter").value.toLowerCase().split(",");
  const finders = terms
    .map((term) => term.trim())
    .filter(Boolean)
    .map(finder);
  const rows = samples.rows.filter((row) => finders.every((finds) => finds(row)));
  const summary = `${rows.length} of ${counted(samples.rows.length, "sample")} in version ${samples.version}`;
  byId("sample-list").replaceChildren(
    html("p", { class: "hint" }, summary),
    table(samples.names, rows),
  );
}

export async function openSamples() {
  byId("sample-list").replaceChildren();
  samples = await query("SELECT * FROM samples ORDER BY sample");
  draw();
}

byId("sample-filter").addEventListener("input", draw);
