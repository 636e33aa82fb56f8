// Shows the page that the address names, once there is a token.

import { call, session } from "./api.js";
import { openCensus } from "./census.js";
import { openCluster } from "./cluster.js";
import { byId, showError } from "./dom.js";
import { openEditor } from "./editor.js";
import { clearResult } from "./result.js";
import { openSamples } from "./samples.js";
import { watched } from "./silence.js";

const PAGES = new Map([
  ["census", openCensus],
  ["sql", openEditor],
  ["samples", openSamples],
  ["cluster", openCluster],
]);

/** Ends when the page is left, so that a late reply is not shown on another. */
let visit = new AbortController();

function show(name) {
  for (const page of document.querySelectorAll(".page")) {
    page.hidden = page.id !== name;
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  }
  document.querySelector("nav").hidden = name === "sign-in";
}

function navigate() {
  visit.abort();
  visit = new AbortController();
  const { signal } = visit;
  clearResult();
  if (!session.token()) {
    show("sign-in");
    const message = session.takeReason();
    showError(message ? { message } : null);
    return;
  }
  const [, asked, parameters] = location.hash.match(/^#?([^?]*)(.*)$/);
  const name = PAGES.has(asked) ? asked : "census";
  show(name);
  PAGES.get(name)(new URLSearchParams(parameters), signal).catch(
    (error) => signal.aborted || showError(error),
  );
}

async function signIn(form) {
  const token = form.elements.token.value.trim();
  if (/[^!-~]/.test(token)) {
    throw new Error("A token has no spaces or accents.");
  }
  // Without a quorum this call fails, but the cluster page is then needed most.
  await watched(call("v1/names", { token })).catch((error) => {
    if (error.code !== "NO_QUORUM") {
      throw error;
    }
  });
  session.start(token);
  form.reset();
  navigate();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(event.target).catch(showError);
});
byId("sign-out").addEventListener("click", () => session.end());
window.addEventListener("hashchange", navigate);
// A link to the present address changes no hash.
byId("newest").addEventListener("click", ({ target, ctrlKey, metaKey, shiftKey }) => {
  if (target.href === location.href && !ctrlKey && !metaKey && !shiftKey) {
    navigate();
  }
});
navigate();
