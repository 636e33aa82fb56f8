// The form that writes the census.

import { get } from "./api.js";
import { censusSql } from "./census-sql.js";
import { byId, html, pause } from "./dom.js";
import { dropAnswer, linkTo, run } from "./result.js";
import { watched } from "./silence.js";

const RETRY_MILLIS = 3000;
const form = byId("census");
const { motif, mismatches, track, tags, zeros } = form.elements;
let knownTags = [];
let goneTrack;
let failure;

const typedTags = () => tags.value.split(",").map((tag) => tag.trim());

const formSql = () =>
  censusSql({
    motif: motif.value.trim() || motif.placeholder,
    mismatches: Number(mismatches.value),
    track: track.value,
    tags: typedTags().filter(Boolean),
    zeros: zeros.checked,
  });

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
  const sql = formSql();
  byId("census-sql").textContent = sql;
  byId("edit-as-sql").href = linkTo({ sql });
  offerTags();
  const notes = [
    failure && `The tracks and tags cannot be listed. ${failure.message} This page keeps trying.`,
    track.value === goneTrack && `No sample has the track "${goneTrack}" any more.`,
  ];
  byId("census-note").textContent = notes.filter(Boolean).join(" ");
}

/** A chosen track that is gone stays chosen, since "anywhere" would ask another question. */
function offer(names) {
  const chosen = track.value;
  knownTags = names.tags;
  goneTrack = chosen && !names.tracks.includes(chosen) ? chosen : undefined;
  track.replaceChildren(
    new Option("anywhere", ""),
    ...names.tracks.map((name) => new Option(name, name)),
    ...(goneTrack ? [new Option(`${goneTrack} (gone)`, goneTrack)] : []),
  );
  track.value = chosen;
}

export async function openCensus(_, visit) {
  failure = undefined;
  refresh();
  do {
    try {
      offer(await watched(get("v1/names", visit)));
      failure = undefined;
    } catch (error) {
      visit.throwIfAborted();
      failure = error;
    }
    refresh();
    if (failure) {
      await pause(RETRY_MILLIS);
    }
  } while (failure && !visit.aborted);
}

form.addEventListener("input", () => {
  dropAnswer();
  refresh();
});
form.addEventListener("submit", (event) => {
  event.preventDefault();
  run(formSql());
});
