// Reads an answer in the json format, and cuts it into pieces for the node to convert.

/** More than any one-row-a-sample answer has; a longer one is cut off here, and downloaded. */
export const MOST_ROWS = 200_000;
/** Parsing may double a text, and a browser's longest has 536 million letters. */
const MOST_LETTERS = 200_000_000;
/** The letters of rows in one request, and in one row: far below a node's limits on a body. */
const PIECE_LETTERS = 500_000;
const LONGEST_ROW = 2_000_000;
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
      } else if (letter === "]" && --depth === 1) {
        if (++rows > MOST_ROWS || json.length > MOST_LETTERS) {
          return { json: `${json}${text.slice(0, i + 1)}]}`, whole: false };
        }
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

/** Numbers are kept as text, since a double cannot hold every integer. */
const parse = (json) =>
  JSON.parse(json.replace(STRING_OR_NUMBER, (token, number) => (number ? `"${number}"` : token)));

/**
 * Gives {names, numeric, rows, whole, json}. A value is null, text, a boolean, an array or an
 * object.
 */
export async function readAnswer(pieces) {
  const { json, whole } = await firstRows(pieces);
  const { columns, rows } = parse(json);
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

/** Gives the preview in an answer that has one, and passes on the rest: the pieces of the file. */
export async function* previewIn(pieces, onFile) {
  const header = new DataView(new ArrayBuffer(4));
  let filled = 0;
  let left = 0;
  for await (const piece of pieces) {
    const preview = [];
    const file = [];
    for (let at = 0; at < piece.length; ) {
      if (left === 0) {
        header.setUint8(filled, piece[at++]);
        filled = (filled + 1) % header.byteLength;
        left = filled === 0 ? Math.abs(header.getInt32(0)) : 0;
      } else {
        const part = piece.subarray(at, at + left);
        (header.getInt32(0) < 0 ? preview : file).push(part);
        at += part.length;
        left -= part.length;
      }
    }
    onFile(new Blob(file));
    yield* preview;
  }
}

/** Whether the file can be made of the rows that were read. A second run may give other rows. */
export const holdsAll = ({ whole, json, rows }, format) =>
  whole &&
  (format === "json" ||
    json.length <= LONGEST_ROW ||
    rows.every((row) => JSON.stringify(row).length <= LONGEST_ROW));

/** Gives the answer as bodies for v1/convert, of which the first has no rows. */
export function* bodiesOf({ json }) {
  const { columns, rows } = parse(json);
  const body = (some) => `{"columns":${JSON.stringify(columns)},"rows":[${some}]}`;
  yield body([]);
  for (let next = 0; next < rows.length; ) {
    const some = [];
    for (let letters = 0; letters < PIECE_LETTERS && next < rows.length; next++) {
      some.push(JSON.stringify(rows[next]));
      letters += some.at(-1).length;
    }
    yield body(some);
  }
}
