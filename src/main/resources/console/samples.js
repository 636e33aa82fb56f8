// The list of samples.

import { query } from "./api.js";
import { byId, counted, html, table } from "./dom.js";

let samples = { names: [], rows: [] };

function draw() {
  const wanted = byId("sample-filter").value.trim().toLowerCase();
  const rows = samples.rows.filter((row) =>
    row.some((cell) => cell.toLowerCase().includes(wanted)),
  );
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
