// Shows the page that the address names, once there is a token.

import { call, session } from "./api.js";
import { openCensus } from "./census.js";
import { openCluster } from "./cluster.js";
import { byId, showError } from "./dom.js";
import { openEditor } from "./editor.js";
import { clearResult } from "./result.js";
import { openSamples } from "./samples.js";

const PAGES = new Map([
  ["census", openCensus],
  ["sql", openEditor],
  ["samples", openSamples],
  ["cluster", openCluster],
]);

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
  clearResult();
  if (!session.token()) {
    show("sign-in");
    return;
  }
  const [, asked, parameters] = location.hash.match(/^#?([^?]*)(.*)$/);
  const name = PAGES.has(asked) ? asked : "census";
  show(name);
  PAGES.get(name)(new URLSearchParams(parameters)).catch(showError);
}

async function signIn(form) {
  const token = form.elements.token.value.trim();
  if (/[^!-~]/.test(token)) {
    throw new Error("A token has no spaces or accents.");
  }
  // Without a quorum this call fails, but the cluster page is then needed most.
  await call("v1/names", { token }).catch((error) => {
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
byId("sign-out").addEventListener("click", () => {
  session.end();
  location.reload();
});
window.addEventListener("signed-out", () => show("sign-in"));
window.addEventListener("hashchange", navigate);
navigate();
