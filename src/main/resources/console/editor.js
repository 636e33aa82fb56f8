// The SQL editor.

import { byId } from "./dom.js";
import { dropAnswer, linkTo, run } from "./result.js";

const form = byId("sql");
const { sql, version } = form.elements;

/** Makes the address follow the form. Until it is run, the query is marked as a draft. */
function remember(marks) {
  const at = version.value.trim();
  history.replaceState(null, "", linkTo({ sql: sql.value, ...(at && { version: at }), ...marks }));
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
  remember({ draft: "" });
});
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
