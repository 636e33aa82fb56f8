// The SQL editor.

import { byId } from "./dom.js";
import { dropAnswer, run } from "./result.js";

const form = byId("sql");
const { sql, version } = form.elements;

/** A link brings its query and its version, and runs at once. */
export async function openEditor(parameters) {
  if (parameters.has("sql")) {
    sql.value = parameters.get("sql");
    version.value = parameters.get("version") ?? "";
    await run(sql.value, { version: version.value });
  }
}

form.addEventListener("input", dropAnswer);
form.addEventListener("submit", (event) => {
  event.preventDefault();
  run(sql.value, { version: version.value.trim() });
});
form.addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    form.requestSubmit();
  }
});
