// Reads an answer in the json format, and writes it out again as the node would.

/** More than any one-row-a-sample answer has; a longer one is cut off here, and downloaded. */
const MOST_ROWS = 200_000;
const STRAND_OR_NUMBER = /^[-+]((\d+\.?\d*|\.\d+)(e[-+]?\d+)?)?$/i;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d[\d.eE+-]*)/g;

/** Gives {json, whole}. JSON.parse takes only a whole text, so a long one is closed after a row. */
async function firstRows(pieces) {
  const decoder = new TextDecoder();
  let json = "";
  let depth = 0;
  let rows = 0;
  let quoted = false;
  let escaped = false;
  for await (const piece of pieces) {
    const text = decoder.decode(piece, { stream: true });
    for (let i = 0; i < text.length; i++) {
      const letter = text[i];
      if (quoted) {
        quoted = escaped || letter !== '"';
        escaped = !escaped && letter === "\\";
      } else if (letter === '"') {
        quoted = true;
      } else if (letter === "[") {
        depth++;
      } else if (letter === "]" && --depth === 1 && ++rows > MOST_ROWS) {
        return { json: `${json}${text.slice(0, i + 1)}]}`, whole: false };
      }
    }
    json += text;
  }
  return { json, whole: true };
}

function realText(text) {
  const size = Math.abs(text);
  return size === 0 || (size >= 1e-5 && size < 1e15) ? `${Number(text)}` : text;
}

/**
 * Gives {names, numeric, rows, whole, json}. A value is null, text, a boolean, an array or an
 * object. Numbers are kept as text, since a double cannot hold every integer.
 */
export async function readAnswer(pieces) {
  const { json, whole } = await firstRows(pieces);
  const { columns, rows } = JSON.parse(
    json.replace(STRING_OR_NUMBER, (token, number) => (number ? `"${number}"` : token)),
  );
  const types = columns.map(({ type }) => type);
  return {
    names: columns.map(({ name }) => name),
    numeric: types.map((type) => type === "integer" || type === "real"),
    rows: rows.map((row) =>
      row.map((value, i) => (value !== null && types[i] === "real" ? realText(value) : value)),
    ),
    whole,
    json,
  };
}

function cellText(value) {
  if (value === null) {
    return "";
  }
  if (typeof value !== "object" || Array.isArray(value)) {
    return `${value}`;
  }
  return Object.entries(value)
    .map((pair) => pair.map((text) => text.replace(/[%;=]/g, encodeURIComponent)).join("="))
    .sort()
    .join(";");
}

const tsvCell = (value) =>
  cellText(value).replace(/[\\\t\n\r]/g, (letter) => JSON.stringify(letter).slice(1, -1));

function csvCell(value, row, isNumber) {
  if (value === null && row.length > 1) {
    return "";
  }
  const text = cellText(value);
  // biome-ignore lint/suspicious/noControlCharactersInRegex: the node takes these four for spaces.
  const start = text.replace(/^[\s\x1c-\x1f]+/, "");
  const isFormula = !isNumber && /^[=+@-]/.test(start) && !STRAND_OR_NUMBER.test(start);
  const inert = isFormula ? `'${text}` : text;
  return /^$|[",;]|[^ -\uffff]/.test(inert) ? `"${inert.replaceAll('"', '""')}"` : inert;
}

const delimited =
  (cell, separator) =>
  ({ names, numeric, rows }) =>
    [names, ...rows]
      .map((row) => row.map((value, i) => cell(value, row, row !== names && numeric[i])))
      .map((cells) => `${cells.join(separator)}\n`)
      .join("");

const WRITERS = {
  tsv: delimited(tsvCell, "\t"),
  csv: delimited(csvCell, ","),
  json: ({ json }) => json,
};

/** Whether the page can write the file itself. A second run of a query may give other rows. */
export const canWrite = (answer, format) => answer.whole && format in WRITERS;

export const write = (answer, format) => new Blob([WRITERS[format](answer)]);
