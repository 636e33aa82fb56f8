// The form that writes the census.

import { get } from "./api.js";
import { byId, html } from "./dom.js";
import { dropAnswer, linkTo, run } from "./result.js";

const form = byId("census");
const { motif, mismatches, track, tags, zeros } = form.elements;
let knownTags = [];

const literal = (text) => `'${text.replaceAll("'", "''")}'`;
const typedTags = () => tags.value.split(",").map((tag) => tag.trim());

function censusSql() {
  const chosen = typedTags().filter(Boolean).map(literal).join(", ");
  const letters = literal(motif.value.trim() || motif.placeholder);
  const conditions = [
    `motif = ${letters} AND mismatches <= ${Number(mismatches.value)}`,
    track.value && `inside(locus, ${literal(track.value)})`,
    chosen && `tagged(sample, ${chosen})`,
  ];
  const counts = `SELECT sample, count(*) AS hits
FROM matches
WHERE ${conditions.filter(Boolean).join("\n  AND ")}
GROUP BY sample`;
  if (!zeros.checked) {
    return `${counts} ORDER BY sample`;
  }
  // A sample that lacks the track has no count, which is not a count of 0.
  const asked = [
    chosen && `tagged(s.sample, ${chosen})`,
    track.value &&
      `s.sample IN (SELECT sample FROM samples, UNNEST(tracks) AS t(track) WHERE track = ${literal(track.value)})`,
  ].filter(Boolean);
  return `WITH counts AS (
  ${counts.replaceAll("\n", "\n  ")})
SELECT s.sample, coalesce(c.hits, 0) AS hits
FROM samples s LEFT JOIN counts c ON c.sample = s.sample
${asked.length > 0 ? `WHERE ${asked.join("\n  AND ")}\n` : ""}ORDER BY s.sample`;
}

/** A datalist completes the whole field, so each choice repeats the tags typed before it. */
function offerTags() {
  const before = tags.value.match(/^(.*,\s*)?/)[0];
  const taken = typedTags().slice(0, -1);
  const choices = knownTags.filter((tag) => !taken.includes(tag));
  byId("tag-choices").replaceChildren(
    ...choices.map((tag) => html("option", { value: before + tag })),
  );
}

function refresh() {
  const sql = censusSql();
  byId("census-sql").textContent = sql;
  byId("edit-as-sql").href = linkTo({ sql });
  offerTags();
}

export async function openCensus() {
  const names = await get("v1/names");
  const chosen = track.value;
  knownTags = names.tags;
  track.replaceChildren(
    new Option("anywhere", ""),
    ...names.tracks.map((name) => new Option(name, name, false, name === chosen)),
  );
  refresh();
}

form.addEventListener("input", () => {
  dropAnswer();
  refresh();
});
form.addEventListener("submit", (event) => {
  event.preventDefault();
  run(censusSql(), { listsEverySample: zeros.checked });
});
