// Builds the page's elements. Strings only ever become text nodes, so data is never read as HTML.

const ROWS_SHOWN = 1000;

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    node.setAttribute(name, value);
  }
  node.append(...children);
  return node;
}

export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export const isNumeric = (rows, column) =>
  rows.length > 0 && rows.every((row) => /^(-?\d+(\.\d+)?(E-?\d+)?)?$/i.test(row[column]));

export function table(names, rows) {
  const shown = rows.slice(0, ROWS_SHOWN);
  const styles = names.map((_, column) => (isNumeric(shown, column) ? { class: "number" } : {}));
  const line = (tag, cells) =>
    html("tr", {}, ...cells.map((cell, i) => html(tag, styles[i], cell)));
  const grid = html(
    "table",
    {},
    html("thead", {}, line("th", names)),
    html("tbody", {}, ...shown.map((row) => line("td", row))),
  );
  const more =
    rows.length > ROWS_SHOWN
      ? [html("p", { class: "hint" }, `The first ${ROWS_SHOWN} rows are shown.`)]
      : [];
  return html("div", {}, html("div", { class: "scroll" }, grid), ...more);
}

export function showError(error) {
  byId("error").hidden = !error;
  byId("error").textContent = error?.message ?? "";
}

export const megabytes = (bytes) =>
  `${(bytes / 1e6).toLocaleString("en", { maximumFractionDigits: 1 })} MB`;

export const counted = (count, noun) =>
  `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
