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

/** Makes a node's children like `fresh`. Those that fit stay, with their scrolling and focus. */
export function update(parent, fresh) {
  const old = [...parent.childNodes];
  fresh.forEach((node, i) => {
    if (!old[i]) {
      parent.append(node);
    } else if (old[i].cloneNode().isEqualNode(node.cloneNode())) {
      update(old[i], [...node.childNodes]);
    } else {
      old[i].replaceWith(node);
    }
  });
  for (const node of old.slice(fresh.length)) {
    node.remove();
  }
}

/** NULL and the bounds of an attribute are marked by style, which no text can imitate. */
function content(value) {
  if (value === null) {
    return [html("i", { class: "null" }, "NULL")];
  }
  if (Object.getPrototypeOf(value) !== Object.prototype) {
    return [value];
  }
  return Object.entries(value).flatMap(([key, text], i) => [
    i > 0 ? " " : "",
    html("span", { class: "pair" }, html("b", {}, key), `=${text}`),
  ]);
}

export function table(names, rows, numeric) {
  const shown = rows.slice(0, ROWS_SHOWN);
  const styles = numeric.map((isNumber) => (isNumber ? { class: "number" } : {}));
  const line = (tag, cells) =>
    html("tr", {}, ...cells.map((cell, i) => html(tag, styles[i], ...content(cell))));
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

export const pause = (millis) => new Promise((resolve) => setTimeout(resolve, millis));

export const megabytes = (bytes) =>
  `${(bytes / 1e6).toLocaleString("en", { maximumFractionDigits: 1 })} MB`;

export const counted = (count, noun) =>
  `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
