// The SQL editor.

import { byId } from "./dom.js";
import { dropAnswer, linkTo, run } from "./result.js";

const form = byId("sql");
const { sql, version } = form.elements;

/** Browsers ignore a page that changes its address ten times a second, as a held key would. */
const CHANGES_A_SECOND = 3;
let changes = 0;
let deferred;

/** Makes the address follow the form. Until it is run, the query is marked as a draft. */
function remember(marks) {
  const at = version.value.trim();
  history.replaceState(null, "", linkTo({ sql: sql.value, ...(at && { version: at }), ...marks }));
  clearTimeout(deferred);
  changes++;
  setTimeout(() => changes--, 1000);
}

function rememberDraft() {
  clearTimeout(deferred);
  if (changes < CHANGES_A_SECOND) {
    remember({ draft: "" });
  } else {
    deferred = setTimeout(rememberDraft, 50);
  }
}

/** A link brings its query and its version, and runs at once unless it is a draft. */
export async function openEditor(parameters) {
  if (!parameters.has("sql")) {
    remember({ draft: "" });
    return;
  }
  sql.value = parameters.get("sql");
  version.value = parameters.get("version") ?? "";
  if (!parameters.has("draft")) {
    await run(sql.value, version.value);
  }
}

form.addEventListener("input", () => {
  dropAnswer();
  rememberDraft();
});
window.addEventListener("popstate", () => clearTimeout(deferred));
form.addEventListener("submit", (event) => {
  event.preventDefault();
  remember({});
  run(sql.value, version.value.trim());
});
form.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    form.requestSubmit();
  }
});
