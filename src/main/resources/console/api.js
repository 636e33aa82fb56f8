// Calls the node that served the page.

import { bodiesOf, MOST_ROWS, previewIn, readAnswer } from "./answer.js";
import { watched } from "./silence.js";

const ARROW_END_BYTES = 8;

export const session = {
  token: () => sessionStorage.getItem("token"),
  start: (token) => sessionStorage.setItem("token", token),
  /** Loads the page anew, so that nothing which the token fetched stays in it. */
  end(reason = "") {
    sessionStorage.removeItem("token");
    sessionStorage.setItem("reason", reason);
    document.querySelector("main").hidden = true;
    location.reload();
  },
  /** Why the last session ended. It is told once. */
  takeReason() {
    const reason = sessionStorage.getItem("reason");
    sessionStorage.removeItem("reason");
    return reason;
  },
};

export async function call(path, { token = session.token(), ...options } = {}) {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(path, { ...options, headers }).catch(
    explain("The node cannot be reached."),
  );
  if (response.ok) {
    return response;
  }
  const body = await response.json().catch(() => null);
  const error = body?.error?.message
    ? body.error
    : { message: `The node cannot be reached: a proxy answers with status ${response.status}.` };
  if (response.status === 401 && token === session.token()) {
    session.end(error.message);
  }
  throw Object.assign(new Error(error.message), error);
}

const explain = (message) => (cause) => {
  throw cause.name === "AbortError" ? cause : new Error(message, { cause });
};

export const get = async (path, signal) => (await call(path, { signal })).json();

class BrokenTransfer extends Error {}

const since = (start) => Math.round(performance.now() - start);

/** Gives the version that is read, and the answer's pieces as they arrive. */
async function post(sql, version, options, signal) {
  const label = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const parameters = new URLSearchParams({ ...options, label, ...(version && { version }) });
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
      throw new BrokenTransfer(message, { cause });
    } finally {
      reader.cancel().catch(() => {});
    }
  }
  return { version: response.headers.get("Seqshard-Version"), pieces: pieces() };
}

/** Runs a query for a file. Gives {file, answer}: the answer is what `query` gives, of this run. */
export async function download(sql, version, format, signal, onProgress) {
  const start = performance.now();
  const parts = [];
  let bytes = 0;
  const { pieces } = await post(sql, version, { format, preview: MOST_ROWS + 1 }, signal);
  const preview = previewIn(pieces, (part) => {
    parts.push(part);
    bytes += part.size;
    onProgress(bytes);
  });
  try {
    // Without `return`, a reader that has enough does not end the transfer.
    const answer = await readAnswer({
      [Symbol.asyncIterator]: () => ({ next: () => preview.next() }),
    });
    while (!(await preview.next()).done);
    return { file: new Blob(parts), answer: { ...answer, version, millis: since(start) } };
  } finally {
    await preview.return();
  }
}

/** Has the node write an answer. Each piece comes with the header and end of a file without rows. */
export async function convert(answer, format, signal, onProgress) {
  const endBytes = format === "arrow" ? ARROW_END_BYTES : 0;
  const parts = [];
  let empty;
  for (const body of bodiesOf(answer)) {
    const response = await call(`v1/convert?format=${format}`, { method: "POST", body, signal });
    const file = await response.blob().catch(explain("The transfer broke."));
    parts.push(file.slice(empty ? empty.size - endBytes : 0, file.size - endBytes));
    empty ??= file;
    onProgress(parts.reduce((bytes, part) => bytes + part.size, 0));
  }
  return new Blob([...parts, empty.slice(empty.size - endBytes)]);
}

async function read(sql, version, signal) {
  const start = performance.now();
  const answer = await post(sql, version, { format: "json" }, signal);
  try {
    return { version: answer.version, ...(await readAnswer(answer.pieces)), millis: since(start) };
  } catch (cause) {
    signal.throwIfAborted();
    const reason =
      cause instanceof BrokenTransfer ? cause.message : "It cannot be read to its end.";
    throw new Error(`The answer is incomplete. ${reason}`, { cause });
  }
}

/** Gives what readAnswer does, the version that was read, and the millis that it took. */
export const query = (sql, version, signal) => watched(read(sql, version, signal));
