// The cluster's nodes, ranges and work, refreshed while the page is in view.

import { call, get } from "./api.js";
import { byId, counted, html, megabytes, showError, table, update } from "./dom.js";
import { answers } from "./silence.js";

const REFRESH_MILLIS = 3000;
/** A node waits 2 s for its peers' reports, and a little for the voters. */
const PATIENCE_MILLIS = 5000;
const SLOW =
  "The node is running, but slow to answer. Six queries in this browser's tabs take all its connections; cancel one in its tab.";
const page = byId("cluster");
let asking = false;

const state = (node) =>
  [node.up ? "up" : "DOWN", node.voter && "voter", node.draining && "draining"]
    .filter(Boolean)
    .join(", ");

function card(title, names, rows, ...notes) {
  const numeric = names.map((_, i) => typeof rows[0]?.[i] === "number");
  const cells = rows.map((row) => row.map((cell) => cell ?? ""));
  const content =
    rows.length > 0 ? table(names, cells, numeric) : html("p", { class: "hint" }, "None.");
  return html("section", { class: "card" }, html("h2", {}, title), content, ...notes);
}

function overview({ version, samples, bases, problems }) {
  const verdicts = problems.map((problem) => html("p", { class: "problem" }, problem));
  return html(
    "section",
    { class: "card" },
    html("h2", {}, `Version ${version}: ${counted(samples, "sample")}, ${counted(bases, "base")}`),
    ...(verdicts.length > 0 ? verdicts : ["The cluster is whole."]),
  );
}

/** Its id keeps a refresh from taking it for the button of another query. */
function cancelButton(id) {
  const button = html("button", { type: "button", id: `cancel-${id}` }, "Cancel");
  button.addEventListener("click", () =>
    call(`v1/queries?${new URLSearchParams({ id })}`, { method: "DELETE" })
      .then(refresh)
      .catch(showError),
  );
  return button;
}

function draw(status, queries) {
  const focused = document.activeElement?.id;
  update(page, [
    overview(status),
    card(
      "Nodes",
      ["node", "url", "zone", "state", "ranges", "size", "queries"],
      status.nodes.map((n) => [
        n.name,
        n.url,
        n.zone,
        state(n),
        n.ranges,
        megabytes(n.bytes),
        n.queries,
      ]),
    ),
    card(
      "Loads, merges and repairs",
      ["node", "task"],
      status.tasks.map((t) => [t.node, t.task]),
    ),
    card(
      "Running queries",
      ["", "user", "state", "seconds", "sql"],
      queries.map((q) => [cancelButton(q.id), q.user, q.state, q.millis / 1000, q.sql]),
      html("p", { class: "hint" }, "Unless you are an admin, only your own queries are shown."),
      ...(status.nodes.every((node) => node.up)
        ? []
        : [html("p", { class: "problem" }, "Those on nodes that are down may be missing.")]),
    ),
    card(
      "Ranges, the least replicated first",
      ["range", "kind", "from key", "files", "size", "up", "replicas"],
      status.ranges
        .toSorted((a, b) => a.available - b.available)
        .map((r) => [
          r.id,
          r.kind,
          `0x${r.low}`,
          r.files,
          megabytes(r.bytes),
          r.available,
          r.replicas.join("  "),
        ]),
    ),
  ]);
  if (focused) {
    byId(focused)?.focus({ preventScroll: true });
  }
}

function drawUnknown(error) {
  page.replaceChildren(
    html(
      "section",
      { class: "card" },
      html("h2", {}, "The cluster's state is unknown"),
      html("p", { class: "problem" }, `${location.host}, which serves this page: ${error.message}`),
      html("p", { class: "hint" }, "This page keeps trying. Every other node has a console too."),
    ),
  );
}

async function refresh() {
  if (asking || page.hidden || document.hidden) {
    return;
  }
  asking = true;
  const signal = AbortSignal.timeout(PATIENCE_MILLIS);
  const alive = answers();
  try {
    draw(...(await Promise.all([get("v1/status", signal), get("v1/queries", signal)])));
  } catch (error) {
    drawUnknown(
      signal.aborted ? new Error((await alive) ? SLOW : "The node does not answer.") : error,
    );
  } finally {
    asking = false;
  }
}

/** What was drawn before the page went out of view may no longer be true. */
export async function openCluster() {
  page.replaceChildren(html("p", { class: "hint" }, "Asking the cluster…"));
  await refresh();
}

document.addEventListener("visibilitychange", openCluster);
setInterval(refresh, REFRESH_MILLIS);
