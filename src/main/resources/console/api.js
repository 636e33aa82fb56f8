// Calls the node that served the page.

/** More than any one-row-a-sample answer has; a longer one is cut off here, and downloaded. */
const MOST_ROWS = 200_000;
const ESCAPES = { t: "\t", n: "\n", r: "\r", "\\": "\\" };

export const session = {
  token: () => sessionStorage.getItem("token"),
  start: (token) => sessionStorage.setItem("token", token),
  end: () => sessionStorage.removeItem("token"),
};

export async function call(path, options = {}) {
  const headers = { Authorization: `Bearer ${session.token()}` };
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
const broken = explain("The transfer broke, so the answer is incomplete.");

export const get = async (path, signal) => (await call(path, { signal })).json();

function post(sql, version, format, signal) {
  const parameters = new URLSearchParams(version ? { format, version } : { format });
  return call(`v1/query?${parameters}`, { method: "POST", body: sql, signal });
}

export async function download(sql, version, format) {
  return (await post(sql, version, format)).blob().catch(broken);
}

const cells = (line) =>
  line.split("\t").map((cell) => cell.replace(/\\([tnr\\])/g, (_, letter) => ESCAPES[letter]));

/** Gives {version, names, rows, whole}, with every value as text. */
export async function query(sql, version, signal) {
  const response = await post(sql, version, "tsv", signal);
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  const rows = [];
  let rest = "";
  let whole = false;
  while (!whole && rows.length <= MOST_ROWS + 1) {
    const { value = "", done } = await reader.read().catch(broken);
    const lines = (rest + value).split("\n");
    rest = lines.pop();
    for (const line of lines) {
      rows.push(cells(line));
    }
    whole = done;
  }
  await reader.cancel();
  return { version: response.headers.get("Seqshard-Version"), names: rows.shift(), rows, whole };
}
