// The list of samples.

import { query } from "./api.js";
import { byId, counted, html, table } from "./dom.js";

/** The answer of this visit to the page, once it has come. */
let samples;

const cell = (row, name) => row[samples.names.indexOf(name)];

/** Tags differ by case, as in SQL, so another case will do only if it leaves no doubt. */
function tagNamed(term) {
  const alike = new Set(
    samples.rows
      .flatMap((row) => cell(row, "tags"))
      .filter((tag) => tag.toLowerCase() === term.toLowerCase()),
  );
  return [...alike].find((tag) => tag === term || alike.size === 1);
}

const texts = (row) => [
  cell(row, "sample"),
  ...cell(row, "tracks"),
  ...Object.entries(cell(row, "attributes")).map((pair) => pair.join("=")),
];

/** A term is a whole tag, or begins a word elsewhere, so "male" never finds "female". */
function finder(term) {
  const tag = tagNamed(term);
  if (tag) {
    return (row) => cell(row, "tags").includes(tag);
  }
  const number = /^\d/.test(term) ? "(?<!\\d)0*" : "";
  const start = /^\p{L}/u.test(term) ? "(?<!\\p{L})" : number;
  const word = new RegExp(start + term.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"), "iu");
  return (row) => texts(row).some((text) => word.test(text));
}

function draw() {
  if (!samples) {
    byId("sample-list").replaceChildren();
    return;
  }
  const finders = byId("sample-filter")
    .value.split(",")
    .map((term) => term.trim())
    .filter(Boolean)
    .map(finder);
  const rows = samples.rows.filter((row) => finders.every((finds) => finds(row)));
  const summary = `${rows.length} of ${counted(samples.rows.length, "sample")} in version ${samples.version}`;
  byId("sample-list").replaceChildren(
    html(
      "p",
      { class: "hint" },
      samples.whole ? summary : `${summary}. It has more, which do not fit this page.`,
    ),
    table(samples.names, rows, samples.numeric),
  );
}

export async function openSamples(_, visit) {
  samples = undefined;
  draw();
  // A node's sort has no room for many samples with many attributes.
  samples = await query("SELECT * FROM samples", undefined, visit);
  samples.rows.sort((a, b) => (cell(a, "sample") < cell(b, "sample") ? -1 : 1));
  draw();
}

byId("sample-filter").addEventListener("input", draw);
