// Calls the node that served the page.

/** More than any one-row-a-sample answer has; a longer one is cut off here, and downloaded. */
const MOST_ROWS = 200_000;
const ESCAPES = { t: "\t", n: "\n", r: "\r", "\\": "\\" };

export const session = {
  token: () => sessionStorage.getItem("token"),
  start: (token) => sessionStorage.setItem("token", token),
  end: () => sessionStorage.removeItem("token"),
};

export async function call(path, { token = session.token(), ...options } = {}) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { ...options, headers }).catch(
    explain("The node cannot be reached."),
  );
  if (response.ok) {
    return response;
  }
  const { error } = await response.json();
  if (response.status === 401) {
    session.end();
    window.dispatchEvent(new Event("signed-out"));
  }
  throw Object.assign(new Error(error.message), error);
}

const explain = (message) => (cause) => {
  throw cause.name === "AbortError" ? cause : new Error(message, { cause });
};

export const get = async (path, signal) => (await call(path, { signal })).json();

/** Gives the version that is read, and the answer's pieces as they arrive. */
async function post(sql, version, format, signal) {
  const label = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const parameters = new URLSearchParams({ format, label, ...(version && { version }) });
  const response = await call(`v1/query?${parameters}`, { method: "POST", body: sql, signal });
  const reader = response.body.getReader();
  async function* pieces() {
    try {
      for (let next = await reader.read(); !next.done; next = await reader.read()) {
        yield next.value;
      }
    } catch (cause) {
      signal?.throwIfAborted();
      const { message } = await get(`v1/query/failure?label=${label}`, signal).catch(() => ({
        message: "The transfer broke.",
      }));
      throw new Error(`The answer is incomplete. ${message}`, { cause });
    } finally {
      reader.cancel().catch(() => {});
    }
  }
  return { version: response.headers.get("Seqshard-Version"), pieces: pieces() };
}

export async function download(sql, version, format, signal, onProgress) {
  const parts = [];
  let bytes = 0;
  for await (const piece of (await post(sql, version, format, signal)).pieces) {
    parts.push(new Blob([piece]));
    bytes += piece.length;
    onProgress(bytes);
  }
  return new Blob(parts);
}

const cells = (line) =>
  line.split("\t").map((cell) => cell.replace(/\\([tnr\\])/g, (_, letter) => ESCAPES[letter]));

/** Gives {version, names, rows, whole}, with every value as text. */
export async function query(sql, version, signal) {
  const answer = await post(sql, version, "tsv", signal);
  const decoder = new TextDecoder();
  const rows = [];
  let rest = "";
  let whole = true;
  for await (const piece of answer.pieces) {
    const lines = (rest + decoder.decode(piece, { stream: true })).split("\n");
    rest = lines.pop();
    for (const line of lines) {
      rows.push(cells(line));
    }
    if (rows.length > MOST_ROWS + 1) {
      whole = false;
      break;
    }
  }
  return { version: answer.version, names: rows.shift(), rows, whole };
}
